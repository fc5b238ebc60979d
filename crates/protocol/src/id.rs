//! Typed indexes, which cannot be confused with each other, or with a partition or a count.

/// Defines a newtype of an integer that indexes vectors and slices. It is displayed as the integer.
#[macro_export]
macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u32);

        impl $name {
            pub fn from_index(index: usize) -> Self {
                Self(index as u32)
            }

            pub fn to_index(self) -> usize {
                self.0 as usize
            }

            /// Returns the ids from 0 upwards, to be zipped with the list that they index.
            pub fn iterate_ids() -> impl Iterator<Item = Self> {
                (0..).map(Self)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(&self.0, formatter)
            }
        }

        $crate::define_id!(@index $name, [T], Vec<T>);
    };
    (@index $name:ident, $($list:ty),*) => {$(
        impl<T> std::ops::Index<$name> for $list {
            type Output = T;

            fn index(&self, id: $name) -> &T {
                &self[id.to_index()]
            }
        }

        impl<T> std::ops::IndexMut<$name> for $list {
            fn index_mut(&mut self, id: $name) -> &mut T {
                &mut self[id.to_index()]
            }
        }
    )*};
}
