//! The metadata of each page, and the lists that link it.

/// Page 0 is never allocated, so its index ends a list.
pub const NO_PAGE: u32 = 0;

const EXACT_BIN_COUNT: usize = 32;
/// Above the exact bins, each power of two has `1 << SUBDIVISION_BITS` bins.
const SUBDIVISION_BITS: u32 = 4;
const BIN_COUNT: usize = 448;
/// How many runs of the requested length's own bin are examined, some of which may be too short.
const MAX_PROBE_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum State {
    Used = 0,
    /// Free, and counted as resident.
    Cached,
    /// Free, not resident, and zero.
    Clean,
}

/// All zeros is a valid tag. `state` is current in the first and last page of every run.
#[repr(C)]
pub struct Tag {
    /// The pages of a free run, or the objects in use in a slab.
    pub length: u32,
    previous: u32,
    next: u32,
    /// The offset of a slab's first free object.
    pub free_offset: u16,
    pub state: State,
    /// Whether a huge page starts here.
    pub is_huge: bool,
}

/// A doubly linked list of pages, newest first.
#[derive(Clone, Copy, Default)]
pub struct List {
    head: u32,
}

impl List {
    pub fn get_head(self) -> Option<usize> {
        (self.head != NO_PAGE).then_some(self.head as usize)
    }

    pub fn push(&mut self, tags: &mut [Tag], page: usize) {
        (tags[page].previous, tags[page].next) = (NO_PAGE, self.head);
        tags[self.head as usize].previous = page as u32;
        self.head = page as u32;
    }

    pub fn remove(&mut self, tags: &mut [Tag], page: usize) {
        let Tag { previous, next, .. } = tags[page];
        tags[next as usize].previous = previous;
        match previous {
            NO_PAGE => self.head = next,
            _ => tags[previous as usize].next = next,
        }
    }
}

/// The free runs of one state, segregated by length. Every operation takes constant time.
pub struct FreeRuns {
    bins: [List; BIN_COUNT],
    /// One bit for each bin that is not empty.
    occupancy: [u64; BIN_COUNT / 64],
}

impl FreeRuns {
    pub fn new() -> Self {
        Self { bins: [List::default(); BIN_COUNT], occupancy: [0; BIN_COUNT / 64] }
    }

    pub fn insert(&mut self, tags: &mut [Tag], start: usize) {
        let bin = get_bin(tags[start].length as usize);
        self.bins[bin].push(tags, start);
        self.occupancy[bin / 64] |= 1 << (bin % 64);
    }

    pub fn remove(&mut self, tags: &mut [Tag], start: usize) {
        let bin = get_bin(tags[start].length as usize);
        self.bins[bin].remove(tags, start);
        if self.bins[bin].head == NO_PAGE {
            self.occupancy[bin / 64] &= !(1 << (bin % 64));
        }
    }

    /// Returns the start of the newest among the shortest runs of at least `page_count` pages.
    pub fn find_fit(&self, tags: &[Tag], page_count: usize) -> Option<usize> {
        let bin = get_bin(page_count);
        let get_next = |&page: &usize| List { head: tags[page].next }.get_head();
        let mut runs = std::iter::successors(self.bins[bin].get_head(), get_next).take(MAX_PROBE_COUNT);
        runs.find(|&start| tags[start].length as usize >= page_count).or_else(|| {
            let mut mask = !1 << (bin % 64);
            (bin / 64..self.occupancy.len()).find_map(|word| {
                let bits = self.occupancy[word] & std::mem::replace(&mut mask, u64::MAX);
                (bits != 0).then(|| self.bins[64 * word + bits.trailing_zeros() as usize].head as usize)
            })
        })
    }

    pub fn find_longest(&self) -> Option<usize> {
        let word = self.occupancy.iter().rposition(|&bits| bits != 0)?;
        self.bins[64 * word + self.occupancy[word].ilog2() as usize].get_head()
    }
}

fn get_bin(page_count: usize) -> usize {
    if page_count < EXACT_BIN_COUNT {
        return page_count;
    }
    let shift = page_count.ilog2() - SUBDIVISION_BITS;
    ((shift as usize) << SUBDIVISION_BITS) + (page_count >> shift)
}
