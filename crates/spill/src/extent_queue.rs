//! A queue of extents whose index is itself on disk, so that its memory is logarithmic in its length.
//!
//! The queue is a sequence of trees. Whenever its last [`FAN_OUT`] trees have equal height, their roots are written
//! as one extent, which becomes their parent.

use std::collections::VecDeque;
use std::sync::Arc;

use plimsoll_protocol::{Result, error};

use crate::directory::{FileRange, SpillFile};
use crate::{Extent, SpillSpace};

const FAN_OUT: usize = 8;

/// A child on disk: its file's id, its offset, length, checksum and values.
type ChildRecord = (usize, u64, u32, u32, Vec<usize>);

/// The id is unique while the file is open.
fn get_file_id(file: &Arc<SpillFile>) -> usize {
    Arc::as_ptr(file).addr()
}

#[derive(Clone)]
struct Node<const N: usize> {
    extent: Extent,
    /// Those of the node's last leaf.
    values: [usize; N],
    /// 0 for a leaf, whose extent is the caller's.
    height: u8,
    /// Keeps at least the files of all descendants open, in order of their ids.
    files: Arc<[Arc<SpillFile>]>,
}

impl<const N: usize> Node<N> {
    fn write_parent(space: &SpillSpace, children: &[&Self]) -> Result<Self> {
        let mut files: Vec<_> = children.iter().map(|child| child.extent.range.file.clone()).collect();
        files.extend(children.iter().flat_map(|child| child.files.iter().cloned()));
        files.sort_unstable_by_key(get_file_id);
        files.dedup_by_key(|file| get_file_id(file));
        let build_record = |child: &&Self| -> ChildRecord {
            let Extent { range, length, checksum } = &child.extent;
            (get_file_id(&range.file), range.offset, *length, *checksum, child.values.to_vec())
        };
        let bytes = postcard::to_stdvec(&Vec::from_iter(children.iter().map(build_record)))
            .expect("records are serializable");
        let last = children[children.len() - 1];
        Ok(Self {
            extent: Extent::write(space, &[&bytes])?,
            values: last.values,
            height: last.height + 1,
            files: files.into(),
        })
    }

    fn read_children(&self) -> Result<Vec<Self>> {
        let records: Vec<ChildRecord> = postcard::from_bytes(&self.extent.read()?)
            .map_err(|source| error!(SpillFailure, "malformed index in a spill file: {source}"))?;
        let get_file = |id| {
            self.files[self.files.binary_search_by_key(&id, get_file_id).expect("the file is open")].clone()
        };
        let build_child = |(file_id, offset, length, checksum, values): ChildRecord| Self {
            extent: Extent { range: FileRange::new(get_file(file_id), offset), length, checksum },
            values: std::array::from_fn(|index| values[index]),
            height: self.height - 1,
            files: self.files.clone(),
        };
        Ok(records.into_iter().map(build_child).collect())
    }
}

/// Each extent has `N` values of the caller's.
#[derive(Default)]
pub struct ExtentQueue<const N: usize> {
    roots: VecDeque<Node<N>>,
}

impl<const N: usize> ExtentQueue<N> {
    pub fn push_back(&mut self, space: &SpillSpace, extent: Extent, values: [usize; N]) -> Result<()> {
        self.roots.push_back(Node { extent, values, height: 0, files: Arc::default() });
        while let Some(start) = self.roots.len().checked_sub(FAN_OUT)
            && self.roots.range(start..).all(|root| root.height == self.roots[start].height)
        {
            self.roots[start] = Node::write_parent(space, &Vec::from_iter(self.roots.range(start..)))?;
            self.roots.truncate(start + 1);
        }
        Ok(())
    }

    pub fn pop_front(&mut self) -> Result<Option<(Extent, [usize; N])>> {
        self.pop_front_if(|_| true)
    }

    pub fn pop_front_if(
        &mut self,
        predicate: impl Fn([usize; N]) -> bool,
    ) -> Result<Option<(Extent, [usize; N])>> {
        self.load_first_leaf()?;
        Ok(self.roots.pop_front_if(|leaf| predicate(leaf.values)).map(|leaf| (leaf.extent, leaf.values)))
    }

    /// Returns the first extent whose values satisfy `predicate`. Those of all later extents must satisfy it too.
    pub fn find_first(
        &mut self,
        predicate: impl Fn([usize; N]) -> bool,
    ) -> Result<Option<(Extent, [usize; N])>> {
        self.load_first_leaf()?;
        let mut found = self.roots.iter().find(|root| predicate(root.values)).cloned();
        while let Some(parent) = found.as_ref().filter(|node| node.height > 0) {
            found = parent.read_children()?.into_iter().find(|child| predicate(child.values));
        }
        Ok(found.map(|leaf| (leaf.extent, leaf.values)))
    }

    fn load_first_leaf(&mut self) -> Result<()> {
        while let Some(root) = self.roots.front().filter(|root| root.height > 0) {
            let children = root.read_children()?;
            self.roots.pop_front();
            children.into_iter().rev().for_each(|child| self.roots.push_front(child));
        }
        Ok(())
    }
}
