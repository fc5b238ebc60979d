//! Keeps symbolic links from repeating a table's rows.
//!
//! A link is an *alias* if the table also reaches its target by a better path. `latest` and `day=latest` are aliases
//! of `day=2026-03-02`, and are skipped. Hard links are separate files.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use plimsoll_protocol::{Result, bail};
use plimsoll_storage::{Entries, FileEntry, limit_file_request, run_file_access};

use super::names::{
    is_hidden_directory, is_hidden_file, is_staging_directory, is_staging_file, parse_partition_name,
};
use super::tree::Directory;
use crate::MetadataStorage;
use crate::file::Origin;
use crate::partition::is_typed_value;
use crate::snapshot::FileGroup;

const FILE_SCHEME: &str = "file://";

/// The canonical URL of each link in a directory, by name.
pub type LinkTargets = BTreeMap<String, String>;

/// How much a name says about the rows below it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NameKind {
    Plain,
    TextPartition,
    TypedPartition,
}

fn classify_value(value: &Option<String>) -> NameKind {
    if value.as_deref().is_none_or(is_typed_value) {
        NameKind::TypedPartition
    } else {
        NameKind::TextPartition
    }
}

/// Removes the aliases from the `entries` of `directory`, and returns the targets of the other links.
pub async fn remove_aliases(directory: &Directory, entries: &mut Entries) -> Result<LinkTargets> {
    let mut names = std::mem::take(&mut entries.links);
    let is_directory = |name: &String| entries.directories.binary_search(name).is_ok();
    names.retain(|name| {
        is_directory(name) || entries.files.binary_search_by(|file| (*file.name).cmp(name)).is_ok()
    });
    if names.is_empty() {
        return Ok(LinkTargets::new());
    }
    let mut targets = resolve_targets(directory, names).await?;
    let classify_name = |name: &String| match parse_partition_name(name) {
        Ok(Some((_, value))) if is_directory(name) => classify_value(&value),
        _ => NameKind::Plain,
    };
    let kinds = Vec::from_iter(targets.keys().map(classify_name));
    let mut best_kinds = HashMap::new();
    for (target_url, &kind) in targets.values().zip(&kinds) {
        best_kinds.entry(target_url).and_modify(|best| *best = kind.max(*best)).or_insert(kind);
    }
    let mut aliases = HashSet::new();
    for ((name, target_url), kind) in targets.iter().zip(kinds) {
        if kind < best_kinds[target_url]
            || is_internal_alias(directory, name, is_directory(name), target_url)?
        {
            aliases.insert(name.clone());
        }
    }
    entries.files.retain(|file| !aliases.contains(&*file.name));
    entries.directories.retain(|name| !aliases.contains(name));
    targets.retain(|name, _| !aliases.contains(name));
    Ok(targets)
}

/// A dangling or cyclic link is its own target here, and fails when it is listed.
async fn resolve_targets(directory: &Directory, names: Vec<String>) -> Result<LinkTargets> {
    let parent = Path::new(directory.get_canonical_url().trim_start_matches(FILE_SCHEME)).to_owned();
    // Most links point into the same few directories, each of which is resolved once.
    let mut canonical_parents = HashMap::new();
    let mut resolve_target = move |link: &Path| {
        let target = link.parent()?.join(link.read_link().ok()?);
        let (Some(parent), Some(name)) = (target.parent(), target.file_name()) else {
            return link.canonicalize().ok();
        };
        let parent = canonical_parents
            .entry(parent.as_os_str().to_owned())
            .or_insert_with(|| parent.canonicalize().ok());
        let target = parent.as_ref()?.join(name);
        if target.symlink_metadata().ok()?.is_symlink() { target.canonicalize().ok() } else { Some(target) }
    };
    let resolve_link = move |name: String| {
        let link = parent.join(&name);
        (name, format!("{FILE_SCHEME}{}", resolve_target(&link).unwrap_or(link).display()))
    };
    let access = run_file_access(&directory.url, move || names.into_iter().map(resolve_link).collect());
    limit_file_request(&directory.url, access).await?
}

/// Returns whether the link `name` leads to a visible part of the table. Fails if it also names another partition.
fn is_internal_alias(
    directory: &Directory,
    name: &str,
    is_directory: bool,
    target_url: &str,
) -> Result<bool> {
    let Some(path) =
        target_url.strip_prefix(directory.get_canonical_root_url()).and_then(|path| path.strip_prefix('/'))
    else {
        return Ok(false);
    };
    let mut segments = path.split('/');
    let file_name = if is_directory { None } else { segments.next_back() };
    let is_skipped = file_name.is_some_and(|name| is_hidden_file(name) || is_staging_file(name, |_| false))
        || segments.clone().any(|name| is_hidden_directory(name) || is_staging_directory(name));
    // A link to an ancestor fails when it is listed.
    if is_skipped || Path::new(&format!("{}/{name}", directory.get_canonical_url())).starts_with(target_url) {
        return Ok(false);
    }
    let target_partition: Vec<_> =
        segments.filter_map(|name| parse_partition_name(name).transpose()).collect::<Result<_>>()?;
    let is_implied = |(key, value): &(String, Option<String>)| {
        target_partition.iter().any(|(target_key, target_value)| {
            target_key == key
                && (target_value == value || classify_value(value) < classify_value(target_value))
        })
    };
    let own_entry = if is_directory { parse_partition_name(name)? } else { None };
    if !directory.partition.iter().chain(&own_entry).all(is_implied) {
        bail!(
            Unsupported,
            "the symbolic link {}/{name} puts the rows of {path} in a second partition: replace it by a copy to read \
             them twice, or rename it to start with a dot to skip it",
            directory.url
        );
    }
    Ok(true)
}

/// Returns the files of each of the listed `directories`, except those that earlier links in the same partition lead to.
pub fn list_distinct_files(storage: &MetadataStorage, directories: &[Arc<Directory>]) -> Vec<Arc<FileGroup>> {
    let (mut groups, mut seen_targets) = (Vec::with_capacity(directories.len()), HashSet::new());
    for directory in directories {
        let contents = directory.get_contents();
        let mut group = contents.group.clone();
        if directory.target_url.is_some() || !contents.link_targets.is_empty() {
            let files = contents.group.files.iter().filter(|file| {
                let link_target = contents.link_targets.get(&*file.name).and_then(|url| url.rsplit_once('/'));
                let target = link_target.or(directory.target_url.as_deref().zip(Some(&*file.name)));
                target.is_none_or(|target| seen_targets.insert((&directory.partition, target)))
            });
            let files: Vec<&FileEntry> = files.collect();
            if files.len() < group.files.len() {
                let files = files.into_iter().cloned().collect();
                group = FileGroup::create_shared(
                    storage,
                    &group.url,
                    group.partition.clone(),
                    Origin::External,
                    files,
                );
            }
        }
        groups.push(group);
    }
    groups
}
