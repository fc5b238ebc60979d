//! The envelope of every stored object other than a part: a header line, and then JSON.
//!
//! The header is `plimsoll <kind> <format version> <CRC-64/NVME of the JSON in hexadecimal>`.

use bytes::Bytes;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// That of the store as a whole, and of its catalog.
pub(crate) const FORMAT_VERSION: u32 = 2;
pub(crate) const HEADER_PREFIX: &str = "plimsoll ";

pub(crate) trait Document: DeserializeOwned {
    const KIND: &'static str;
    /// The format in which this kind last changed.
    const VERSION: u32 = 1;
    const MIN_VERSION: u32 = Self::VERSION;
    /// Releases of format 1 compare the version as text, so they refuse one with a leading zero. Later ones read it.
    const VERSION_WIDTH: usize = 1;

    fn encode(&self) -> Result<Bytes>
    where
        Self: Serialize,
    {
        let json = serde_json::to_string(self)
            .map_err(|source| error!(Internal, "cannot encode a {}: {source}", Self::KIND))?;
        let checksum = crc_fast::crc64_nvme(json.as_bytes());
        Ok(format!(
            "{HEADER_PREFIX}{} {:02$} {checksum:016x}\n{json}",
            Self::KIND,
            Self::VERSION,
            Self::VERSION_WIDTH
        )
        .into())
    }

    fn decode(content: &[u8], key: &str) -> Result<Self> {
        let build_error = |reason: &str| error!(DataCorrupted, "store object {key} is corrupted: {reason}");
        let (header, json) = str::from_utf8(content)
            .ok()
            .and_then(|text| text.split_once('\n'))
            .ok_or_else(|| build_error("it has no header"))?;
        let (version, checksum) = header
            .strip_prefix(&format!("{HEADER_PREFIX}{} ", Self::KIND))
            .and_then(|fields| fields.split_once(' '))
            .ok_or_else(|| build_error("its header is invalid"))?;
        if !version.parse().is_ok_and(|version| (Self::MIN_VERSION..=Self::VERSION).contains(&version)) {
            bail!(
                Unsupported,
                "store object {key} has format version {version}, and this build reads version {}",
                Self::VERSION
            );
        }
        if u64::from_str_radix(checksum, 16) != Ok(crc_fast::crc64_nvme(json.as_bytes())) {
            return Err(build_error("its checksum does not match"));
        }
        serde_json::from_str(json).map_err(|source| build_error(&source.to_string()))
    }
}

pub(crate) fn has_version(content: &[u8], version: u32) -> bool {
    content.split(|&byte| byte == b' ').nth(2) == Some(version.to_string().as_bytes())
}

/// Returns `None` for a document that is corrupted or from a newer build, where the caller can do without it.
pub(crate) fn skip_unreadable<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if matches!(error.kind, ErrorKind::DataCorrupted | ErrorKind::Unsupported) => {
            tracing::warn!("skipping an object: {error}");
            Ok(None)
        }
        other => other.map(Some),
    }
}
