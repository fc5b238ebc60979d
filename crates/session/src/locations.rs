//! The locations that SQL may reach: those that the operator configured, and what is under them.

use std::path::{Path, PathBuf};

use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{limit_file_request, normalize_url};
use plimsoll_store::Store;

use crate::ServiceConfig;

/// All are normalized URLs.
pub struct Locations {
    pub data: Option<String>,
    readable: Vec<String>,
    writable: Vec<String>,
}

impl Locations {
    pub fn new(config: &ServiceConfig, store: &Store) -> Result<Self> {
        let normalize_all =
            |urls: &[String]| urls.iter().map(|url| normalize_url(url)).collect::<Result<Vec<_>>>();
        let data = normalize_all(config.data.as_slice())?;
        let mut writable = normalize_all(&config.export_location)?;
        if writable.is_empty() {
            writable.push(format!("{}/exports", store.get_url()));
        }
        let readable = [&data[..], &normalize_all(&config.external_location)?, &writable].concat();
        Ok(Self { data: data.into_iter().next(), readable, writable })
    }

    pub async fn resolve_readable(&self, location: &str) -> Result<String> {
        resolve_location(location, &self.readable, "--data, --external-location and --export-location").await
    }

    pub async fn resolve_writable(&self, location: &str) -> Result<String> {
        let url = resolve_location(location, &self.writable, "--export-location").await?;
        if location.ends_with('/') || self.writable.contains(&url) {
            bail!(InvalidArgument, "COPY writes one file, and location \"{location}\" is a directory");
        }
        Ok(url)
    }
}

/// A relative location is under the first of `roots`.
async fn resolve_location(location: &str, roots: &[String], options: &str) -> Result<String> {
    let is_absolute = location.starts_with('/') || location.contains("://");
    let url = normalize_url(&if is_absolute { location.into() } else { format!("{}/{location}", roots[0]) })?;
    let target = follow_links(&url).await?;
    let mut is_permitted = false;
    for root in roots {
        is_permitted = is_permitted || Path::new(&target).starts_with(follow_links(root).await?);
    }
    if !is_permitted || url.split('/').any(|segment| segment == "..") {
        bail!(PermissionDenied, "location \"{location}\" is outside {options}: {}", roots.join(", "));
    }
    Ok(url)
}

/// Resolves the symbolic links in the part of a file URL that exists.
async fn follow_links(url: &str) -> Result<String> {
    let Some(path) = url.strip_prefix("file://").map(PathBuf::from) else { return Ok(url.into()) };
    let resolve_path = move || {
        path.ancestors().find_map(|base| Some(base.canonicalize().ok()?.join(path.strip_prefix(base).ok()?)))
    };
    let resolved = limit_file_request(url, tokio::task::spawn_blocking(resolve_path)).await?;
    let resolved = resolved.map_err(|source| error!(Internal, "cannot resolve {url}: {source}"))?;
    Ok(resolved.map_or_else(|| url.into(), |path| format!("file://{}", path.display())))
}
