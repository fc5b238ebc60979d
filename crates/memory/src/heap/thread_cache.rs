//! Each thread's stacks of free small objects: at most about two pages of each class.

use std::cell::Cell;
use std::ptr::null_mut;

use super::slabs::{CLASS_COUNT, SizeClass};
use super::{Heap, lock_heap};

const MIN_CAPACITY: usize = 8;
const MAX_CAPACITY: usize = 64;

/// A cached object holds the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    length: Cell<u32>,
    /// 0 until the thread's first allocation of the class, and again once the thread exits.
    capacity: Cell<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    New,
    Running,
    Exited,
}

/// Returns the cached objects when its thread exits.
struct ExitGuard;

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] = const {
        [const { Stack { top: Cell::new(null_mut()), length: Cell::new(0), capacity: Cell::new(0) } }; CLASS_COUNT]
    };
    static PHASE: Cell<Phase> = const { Cell::new(Phase::New) };
    static EXIT_GUARD: ExitGuard = const { ExitGuard };
}

impl Stack {
    /// # Safety
    /// `object` must be an unused object of the stack's class.
    #[inline]
    unsafe fn push(&self, object: *mut u8) {
        // SAFETY: every class is large and aligned enough for a pointer.
        unsafe { object.cast::<*mut u8>().write(self.top.replace(object)) };
        self.length.set(self.length.get() + 1);
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let object = self.top.get();
        (!object.is_null()).then(|| {
            // SAFETY: `push` stored the next address in the object.
            self.top.set(unsafe { object.cast::<*mut u8>().read() });
            self.length.set(self.length.get() - 1);
            object
        })
    }

    /// Allocates one object for the caller, and half the capacity for the stack.
    #[cold]
    fn refill(&self, class: SizeClass) -> *mut u8 {
        self.activate(class);
        let Heap { arena, slabs } = &mut *lock_heap();
        let mut objects = std::iter::from_fn(|| slabs.allocate(arena, class));
        let first = objects.next().unwrap_or(null_mut());
        // SAFETY: the objects were just allocated from this class.
        objects.take(self.capacity.get() as usize / 2).for_each(|object| unsafe { self.push(object) });
        first
    }

    /// Frees objects until half the capacity is left.
    #[cold]
    fn flush(&self, class: SizeClass) {
        self.activate(class);
        let Heap { arena, slabs } = &mut *lock_heap();
        while self.length.get() > self.capacity.get() / 2
            && let Some(object) = self.pop()
        {
            // SAFETY: the stack owned the object, which is of this class.
            unsafe { slabs.free(arena, class, object) };
        }
    }

    fn activate(&self, class: SizeClass) {
        if PHASE.get() == Phase::New {
            // Registering the guard allocates, so the phase changes first.
            PHASE.set(Phase::Running);
            EXIT_GUARD.with(|_| {});
        }
        let capacity = (2 * class.get_objects_per_slab()).clamp(MIN_CAPACITY, MAX_CAPACITY);
        self.capacity.set(if PHASE.get() == Phase::Running { capacity as u32 } else { 0 });
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        PHASE.set(Phase::Exited);
        STACKS.with(|stacks| {
            stacks.iter().enumerate().for_each(|(index, stack)| stack.flush(SizeClass(index)))
        });
    }
}

/// Returns null on failure.
#[inline]
pub fn allocate(class: SizeClass) -> *mut u8 {
    STACKS.with(|stacks| stacks[class.0].pop().unwrap_or_else(|| stacks[class.0].refill(class)))
}

/// # Safety
/// `object` must come from [`allocate`] with this class, on any thread, and must not be used again.
#[inline]
pub unsafe fn free(class: SizeClass, object: *mut u8) {
    STACKS.with(|stacks| {
        let stack = &stacks[class.0];
        // SAFETY: the caller gives up the object.
        unsafe { stack.push(object) };
        if stack.length.get() > stack.capacity.get() {
            stack.flush(class);
        }
    });
}
