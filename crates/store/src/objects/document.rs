//! The envelope of every stored object other than a part: a header line, and then JSON.
//!
//! The header is `plimsoll <kind> <format version> <CRC-64/NVME of the JSON in hexadecimal>`.

use bytes::Bytes;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) const FORMAT_VERSION: u32 = 1;

pub(crate) trait Document: Serialize + DeserializeOwned {
    const KIND: &'static str;

    fn encode(&self) -> Result<Bytes> {
        let json = serde_json::to_string(self)
            .map_err(|source| error!(Internal, "cannot encode a {}: {source}", Self::KIND))?;
        let checksum = crc_fast::crc64_nvme(json.as_bytes());
        Ok(format!("plimsoll {} {FORMAT_VERSION} {checksum:016x}\n{json}", Self::KIND).into())
    }

    fn decode(content: &[u8], key: &str) -> Result<Self> {
        let build_error = |reason: &str| error!(DataCorrupted, "store object {key} is corrupted: {reason}");
        let (header, json) = str::from_utf8(content)
            .ok()
            .and_then(|text| text.split_once('\n'))
            .ok_or_else(|| build_error("it has no header"))?;
        let (version, checksum) = header
            .strip_prefix(&format!("plimsoll {} ", Self::KIND))
            .and_then(|fields| fields.split_once(' '))
            .ok_or_else(|| build_error("its header is invalid"))?;
        if version != FORMAT_VERSION.to_string() {
            bail!(
                Unsupported,
                "store object {key} has format version {version}, and this build reads version {FORMAT_VERSION}"
            );
        }
        if u64::from_str_radix(checksum, 16) != Ok(crc_fast::crc64_nvme(json.as_bytes())) {
            return Err(build_error("its checksum does not match"));
        }
        serde_json::from_str(json).map_err(|source| build_error(&source.to_string()))
    }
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
