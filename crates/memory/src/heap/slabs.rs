//! Small objects. A slab is a single page, so that one surviving object retains as little as possible.

use super::arena::Arena;
use super::free_list::List;
use super::mapping::PAGE_BYTES;

pub const MIN_ALIGNMENT: usize = 16;
const OBJECT_BYTES: [u16; 22] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 304, 368, 448, 512, 576, 672, 816, 1024, 1360, 2048,
];
pub const CLASS_COUNT: usize = OBJECT_BYTES.len();
const MAX_OBJECT_BYTES: usize = OBJECT_BYTES[CLASS_COUNT - 1] as usize;
const NO_OBJECT: u16 = u16::MAX;

/// The class for each size in units of [`MIN_ALIGNMENT`].
const CLASSES: [u8; MAX_OBJECT_BYTES / MIN_ALIGNMENT + 1] = {
    let mut classes = [0; _];
    let mut index = 1;
    while index < classes.len() {
        let class = classes[index - 1];
        classes[index] = class + (index * MIN_ALIGNMENT > OBJECT_BYTES[class as usize] as usize) as u8;
        index += 1;
    }
    classes
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SizeClass(pub usize);

impl SizeClass {
    /// Returns `None` for an allocation that takes whole pages.
    #[inline]
    pub fn find(size: usize, alignment: usize) -> Option<Self> {
        // Every power of two is a class, and its objects are aligned to their size.
        let size = if alignment > MIN_ALIGNMENT { size.max(alignment).next_power_of_two() } else { size };
        (size <= MAX_OBJECT_BYTES).then(|| Self(CLASSES[size.div_ceil(MIN_ALIGNMENT)].into()))
    }

    pub const fn get_objects_per_slab(self) -> usize {
        PAGE_BYTES / OBJECT_BYTES[self.0] as usize
    }
}

/// A free object holds the offset of the next free object in its slab.
#[derive(Default)]
pub struct Slabs {
    /// The slabs of each class that have both used and free objects.
    partial_slabs: [List; CLASS_COUNT],
}

impl Slabs {
    pub fn allocate(&mut self, arena: &mut Arena, class: SizeClass) -> Option<*mut u8> {
        let page = self.partial_slabs[class.0].get_head().or_else(|| self.create_slab(arena, class))?;
        let tag = &mut arena.tags[page];
        let object = arena.mapping.get_address(page).wrapping_add(tag.free_offset.into());
        // SAFETY: the object is free, so the slab owns it and has stored an offset in it.
        tag.free_offset = unsafe { object.cast::<u16>().read() };
        tag.length += 1;
        if tag.free_offset == NO_OBJECT {
            self.partial_slabs[class.0].remove(arena.tags, page);
        }
        Some(object)
    }

    /// # Safety
    /// `object` must come from [`Self::allocate`] with this class, and must not be used again.
    pub unsafe fn free(&mut self, arena: &mut Arena, class: SizeClass, object: *mut u8) {
        let page = arena.mapping.get_page(object);
        let tag = &mut arena.tags[page];
        let next_offset = std::mem::replace(&mut tag.free_offset, (object.addr() % PAGE_BYTES) as u16);
        // SAFETY: the caller has given up the object, which is aligned and at least 16 bytes long.
        unsafe { object.cast::<u16>().write(next_offset) };
        tag.length -= 1;
        if next_offset == NO_OBJECT {
            self.partial_slabs[class.0].push(arena.tags, page);
        } else if tag.length == 0 {
            self.partial_slabs[class.0].remove(arena.tags, page);
            arena.resize(page..page + 1, 0);
        }
    }

    fn create_slab(&mut self, arena: &mut Arena, class: SizeClass) -> Option<usize> {
        let grant = arena.allocate(1)?;
        let page = grant.pages.start;
        if !grant.huge_pages.is_empty() {
            arena.mapping.back_with_huge_pages(grant.huge_pages);
        }
        arena.trim(grant.pages, page..page + 1);
        let mut next_offset = NO_OBJECT;
        for offset in
            (0..class.get_objects_per_slab() as u16).rev().map(|index| index * OBJECT_BYTES[class.0])
        {
            // SAFETY: the page was just allocated, and the offset is aligned and within it.
            unsafe { arena.mapping.get_address(page).add(offset.into()).cast::<u16>().write(next_offset) };
            next_offset = offset;
        }
        (arena.tags[page].length, arena.tags[page].free_offset) = (0, 0);
        self.partial_slabs[class.0].push(arena.tags, page);
        Some(page)
    }
}
