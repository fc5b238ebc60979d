//! Finds where the symbolic links below a table's directory lead. Each step accesses one mount, which may hang.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_protocol::failure::Resource;
use plimsoll_storage::{MAX_LINK_COUNT, identify_location, normalize_url, resolve_links};
use plimsoll_table::may_affect_table;

/// One step lists this many directories of one mount.
const MAX_DIRECTORY_COUNT: usize = 256;
/// A search that takes longer is reused for [`REUSE_FACTOR`] times its duration. An export that misses a new link has the
/// same effect as one just before its creation.
const MAX_CHEAP_SEARCH_DURATION: Duration = Duration::from_millis(100);
const REUSE_FACTOR: u32 = 50;

pub fn format_file_url(path: &Path) -> String {
    format!("file://{}", path.display())
}

/// It does not follow links.
pub fn find_mount(path: &Path) -> Resource {
    identify_location(&normalize_url(&format_file_url(path)).unwrap_or_default())
}

/// Where the links below one directory lead.
#[derive(Default)]
pub struct LinkTargets {
    pub urls: Vec<PathBuf>,
    pub has_skipped_mount: bool,
}

struct Search {
    targets: Arc<LinkTargets>,
    /// An export that began before this time may use it.
    expiry_time: Instant,
}

/// The last search below each directory.
#[derive(Default)]
pub struct LinkCache(Mutex<HashMap<PathBuf, Arc<tokio::sync::Mutex<Option<Search>>>>>);

impl LinkCache {
    /// Awaits `search` unless an export that began at `export_time` may use an earlier one.
    pub async fn load_targets(
        &self,
        directory: &Path,
        export_time: Instant,
        search: impl Future<Output = Result<LinkTargets>>,
    ) -> Result<Arc<LinkTargets>> {
        let entry = self.0.lock().entry(directory.into()).or_default().clone();
        let mut last_search = entry.lock().await;
        if let Some(search) = last_search.as_ref().filter(|search| export_time <= search.expiry_time) {
            return Ok(search.targets.clone());
        }
        let start_time = Instant::now();
        let (targets, duration) = (Arc::new(search.await?), start_time.elapsed());
        let is_reused = duration > MAX_CHEAP_SEARCH_DURATION && !targets.has_skipped_mount;
        let expiry_time = start_time + if is_reused { REUSE_FACTOR * duration } else { Duration::ZERO };
        *last_search = Some(Search { targets: targets.clone(), expiry_time });
        Ok(targets)
    }

    pub fn remove_expired_searches(&self) {
        self.0.lock().retain(|_, entry| {
            Arc::strong_count(entry) > 1
                || entry.try_lock().is_ok_and(|search| {
                    search.as_ref().is_some_and(|search| Instant::now() < search.expiry_time)
                })
        });
    }
}

#[derive(Clone)]
pub enum SearchStep {
    ListDirectory(PathBuf),
    /// The contents of links, which name entries of one directory on one mount. It is not empty.
    ResolveTargets(Vec<PathBuf>),
}

#[derive(Default)]
pub struct StepOutcome {
    pub next_steps: Vec<SearchStep>,
    /// The canonical targets of links, except existing files, which no export replaces.
    pub targets: Vec<PathBuf>,
}

impl SearchStep {
    pub fn get_path(&self) -> &Path {
        match self {
            Self::ListDirectory(path) => path,
            Self::ResolveTargets(targets) => &targets[0],
        }
    }

    /// Blocks. `entry_count` grows with each entry that is examined.
    pub fn run_step(self, entry_count: &AtomicU64) -> io::Result<StepOutcome> {
        match self {
            Self::ListDirectory(path) => {
                let (mount, mut directories, mut next_steps) = (find_mount(&path), vec![path], Vec::new());
                for _ in 0..MAX_DIRECTORY_COUNT {
                    let Some(path) = directories.pop() else { break };
                    for step in skip_unreadable(list_directory(&path, entry_count))?.into_iter().flatten() {
                        match step {
                            Self::ListDirectory(path) if find_mount(&path) == mount => directories.push(path),
                            step => next_steps.push(step),
                        }
                    }
                }
                next_steps.extend(directories.into_iter().map(Self::ListDirectory));
                Ok(StepOutcome { next_steps, targets: Vec::new() })
            }
            Self::ResolveTargets(targets) => {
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

/// What this process cannot read is part of no table that it can query, unless it only lacks memory or descriptors.
fn skip_unreadable<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    match outcome {
        Err(source)
            if source.kind() == ErrorKind::OutOfMemory
                || matches!(source.raw_os_error(), Some(ENFILE | EMFILE)) =>
        {
            Err(source)
        }
        outcome => Ok(outcome.ok()),
    }
}

fn list_directory(path: &Path, entry_count: &AtomicU64) -> io::Result<Vec<SearchStep>> {
    let (mut steps, mut targets) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for entry in path.read_dir()? {
        let entry = entry?;
        entry_count.fetch_add(1, Relaxed);
        match skip_unreadable(entry.file_type())? {
            _ if !may_affect_table(&entry.file_name().to_string_lossy()) => {}
            Some(file_type) if file_type.is_dir() => steps.push(SearchStep::ListDirectory(entry.path())),
            Some(file_type) if file_type.is_symlink() => {
                let Some(target) = skip_unreadable(entry.path().read_link())? else { continue };
                let target = path.join(target);
                targets
                    .entry((target.parent().map(Path::to_owned), find_mount(&target)))
                    .or_default()
                    .push(target);
            }
            _ => {}
        }
    }
    steps.extend(targets.into_values().map(SearchStep::ResolveTargets));
    Ok(steps)
}
