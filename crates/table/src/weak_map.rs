//! A map through which concurrent statements share values, for as long as one of them holds a value.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub struct WeakMap<Key, Value>(Mutex<HashMap<Key, Weak<Value>>>);

impl<Key, Value> Default for WeakMap<Key, Value> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Key: Hash + Eq, Value> WeakMap<Key, Value> {
    pub fn get_value(&self, key: &Key) -> Option<Arc<Value>> {
        self.0.lock().get(key).and_then(Weak::upgrade)
    }

    /// Returns the present value of `key` if it `is_usable`, and otherwise replaces it by `value`.
    pub fn share_value(&self, key: Key, value: Value, is_usable: impl FnOnce(&Value) -> bool) -> Arc<Value> {
        let mut values = self.0.lock();
        if let Some(present) = values.get(&key).and_then(Weak::upgrade).filter(|present| is_usable(present)) {
            return present;
        }
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
            let live_count = values.len();
            values.reserve(live_count);
        }
        let value = Arc::new(value);
        values.insert(key, Arc::downgrade(&value));
        value
    }
}
