//! The format and the compression that the name of an exported file states.

use std::io::Write;

use flate2::write::GzEncoder;
use plimsoll_protocol::{Result, bail, error};

const OTHER_COMPRESSIONS: &[&str] =
    &["7z", "br", "bz2", "lz4", "lzma", "rar", "snappy", "tar", "tgz", "xz", "z", "zip"];
/// Like a date or a number, they follow the extensions that state the format.
const VERSION_EXTENSIONS: &[&str] = &["bak", "new", "old", "part", "partial", "temp", "tmp"];
const OTHER_FORMATS: &[&str] = &[
    "arrow", "avro", "db", "duckdb", "feather", "geojson", "htm", "html", "ipc", "json", "jsonl", "ndjson",
    "ods", "orc", "psv", "sql", "sqlite", "xls", "xlsx", "xml",
];

#[derive(Clone, Copy)]
pub enum Compression {
    Gzip,
    Zstd,
}

pub struct ExportName<'a> {
    location: &'a str,
    /// In lower case. It precedes that of `compression`.
    extension: String,
    pub compression: Option<Compression>,
}

impl<'a> ExportName<'a> {
    pub fn parse(location: &'a str) -> Result<Self> {
        let file_name = location.rsplit('/').next().unwrap_or_default().to_ascii_lowercase();
        let is_version = |extension: &&str| {
            VERSION_EXTENSIONS.contains(extension)
                || !extension.contains(|character: char| character.is_alphabetic())
        };
        let extensions = file_name.split_once('.').unwrap_or_default().1.rsplit('.');
        let mut extensions = extensions.skip_while(is_version).peekable();
        let follows_parquet = extensions.clone().nth(1) == Some("parquet");
        let compression = match extensions.peek() {
            // By pandas' convention, this names an ordinary Parquet file.
            Some(&("gzip" | "zstd" | "snappy")) if follows_parquet => None,
            Some(&("gz" | "gzip")) => Some(Compression::Gzip),
            Some(&("zst" | "zstd")) => Some(Compression::Zstd),
            Some(other) if OTHER_COMPRESSIONS.contains(other) => {
                bail!(Unsupported, "COPY cannot write the .{other} file \"{location}\"; use .gz or .zst")
            }
            _ => None,
        };
        let extension = extensions.nth(compression.is_some().into()).unwrap_or_default().into();
        Ok(Self { location, extension, compression })
    }

    /// Returns the default of the option `FORMAT`, and of `DELIMITER` if the name states one.
    pub fn get_default_format(&self) -> Result<(&'static str, Option<&'static str>)> {
        Ok(match self.extension.as_str() {
            "csv" => ("csv", None),
            "tsv" | "tab" => ("csv", Some("\t")),
            "txt" | "text" => ("text", None),
            other if OTHER_FORMATS.contains(&other) => bail!(
                Unsupported,
                "COPY cannot write the .{other} file \"{}\"; use .parquet, .csv, .tsv or .txt, or give a FORMAT",
                self.location
            ),
            _ => ("parquet", None),
        })
    }
}

pub enum Compressor {
    Gzip(GzEncoder<Vec<u8>>),
    Zstd(zstd::Encoder<'static, Vec<u8>>),
}

impl Compressor {
    pub fn new(compression: Compression) -> Result<Self> {
        Ok(match compression {
            Compression::Gzip => Self::Gzip(GzEncoder::new(Vec::new(), Default::default())),
            Compression::Zstd => Self::Zstd(
                zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL).map_err(build_error)?,
            ),
        })
    }

    /// Compresses `bytes` off the threads that serve connections, and returns the output that is ready.
    pub async fn compress_bytes(mut self, bytes: Vec<u8>) -> Result<(Self, Vec<u8>)> {
        let compress = move || {
            let output = match &mut self {
                Self::Gzip(encoder) => encoder.write_all(&bytes).map(|()| encoder.get_mut()),
                Self::Zstd(encoder) => encoder.write_all(&bytes).map(|()| encoder.get_mut()),
            };
            output.map(std::mem::take).map(|output| (self, output))
        };
        tokio::task::spawn_blocking(compress).await.map_err(build_error)?.map_err(build_error)
    }

    /// Returns the rest of the output.
    pub fn finish_stream(self) -> Result<Vec<u8>> {
        let output = match self {
            Self::Gzip(encoder) => encoder.finish(),
            Self::Zstd(encoder) => encoder.finish(),
        };
        output.map_err(build_error)
    }
}

fn build_error(cause: impl std::fmt::Display) -> plimsoll_protocol::Error {
    error!(Io, "cannot compress the file: {cause}")
}
