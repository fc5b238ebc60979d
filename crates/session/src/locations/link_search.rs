//! Finds where the symbolic links below a table's directory lead. Each step accesses one directory, which may hang.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_storage::{MAX_LINK_COUNT, resolve_links};
use plimsoll_table::may_affect_table;

pub enum SearchStep {
    ListDirectory(PathBuf),
    /// The contents of links, which all name an entry of `parent`.
    ResolveTargets {
        parent: PathBuf,
        targets: Vec<PathBuf>,
    },
}

#[derive(Default)]
pub struct StepOutcome {
    pub next_steps: Vec<SearchStep>,
    /// The canonical targets of links, except existing files, which no export replaces.
    pub targets: Vec<PathBuf>,
}

impl SearchStep {
    pub fn get_path(&self) -> &Path {
        let (Self::ListDirectory(path) | Self::ResolveTargets { parent: path, .. }) = self;
        path
    }

    /// Blocks. `entry_count` grows with each entry that is examined.
    pub fn run_step(self, entry_count: &AtomicU64) -> io::Result<StepOutcome> {
        match self {
            Self::ListDirectory(path) => {
                let next_steps = skip_unreadable(list_directory(&path, entry_count))?.unwrap_or_default();
                Ok(StepOutcome { next_steps, targets: Vec::new() })
            }
            Self::ResolveTargets { targets, .. } => {
                let resolve_target = |target: PathBuf| {
                    entry_count.fetch_add(1, Relaxed);
                    if target.is_file() { None } else { resolve_links(&target, MAX_LINK_COUNT) }
                };
                Ok(StepOutcome {
                    next_steps: Vec::new(),
                    targets: targets.into_iter().filter_map(resolve_target).collect(),
                })
            }
        }
    }
}

/// What this process cannot read is part of no table that it can query.
fn skip_unreadable<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match outcome {
        Err(source) if matches!(source.kind(), NotFound | NotADirectory | PermissionDenied) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn list_directory(path: &Path, entry_count: &AtomicU64) -> io::Result<Vec<SearchStep>> {
    let (mut steps, mut targets) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for entry in path.read_dir()? {
        let entry = entry?;
        entry_count.fetch_add(1, Relaxed);
        match skip_unreadable(entry.file_type())? {
            _ if !may_affect_table(&entry.file_name().to_string_lossy()) => {}
            Some(file_type) if file_type.is_dir() => steps.push(SearchStep::ListDirectory(entry.path())),
            Some(file_type) if file_type.is_symlink() => {
                let Some(target) = skip_unreadable(entry.path().read_link())? else { continue };
                let target = path.join(target);
                targets.entry(target.parent().unwrap_or(path).to_owned()).or_default().push(target);
            }
            _ => {}
        }
    }
    steps.extend(targets.into_iter().map(|(parent, targets)| SearchStep::ResolveTargets { parent, targets }));
    Ok(steps)
}
