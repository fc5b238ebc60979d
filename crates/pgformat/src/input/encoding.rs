//! Converts text of other encodings to UTF-8.

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8, UTF_16BE, UTF_16LE};
use plimsoll_protocol::{Result, bail, error};

use super::overrides::Overrides;

const MAX_BYTE_ORDER_MARK_BYTES: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub enum TextEncoding {
    #[default]
    Utf8,
    /// `encoding_rs` would read it as Windows-1252.
    Latin1,
    Other(&'static Encoding),
}

impl TextEncoding {
    pub fn is_utf16(self) -> bool {
        matches!(self, Self::Other(encoding) if [UTF_16LE, UTF_16BE].contains(&encoding))
    }

    /// Accepts PostgreSQL's names, and those of UTF-16.
    pub fn parse_name(name: &str) -> Result<Self> {
        let letters: String = name.to_ascii_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
        let label = match letters.as_str() {
            "utf8" | "unicode" | "sqlascii" => return Ok(Self::Utf8),
            "latin1" | "iso88591" => return Ok(Self::Latin1),
            "latin2" | "iso88592" => "iso-8859-2",
            "latin9" | "iso885915" => "iso-8859-15",
            "utf16" | "utf16le" => "utf-16le",
            "utf16be" => "utf-16be",
            "sjis" | "shiftjis" => "shift_jis",
            "eucjp" => "euc-jp",
            "euckr" | "uhc" => "euc-kr",
            "koi8r" => "koi8-r",
            label @ ("gbk" | "gb18030" | "big5") => label,
            other => {
                let code_page = ["windows", "win", "cp"].iter().find_map(|prefix| other.strip_prefix(prefix));
                &format!("windows-{}", code_page.unwrap_or_default())
            }
        };
        let encoding = Encoding::for_label(label.as_bytes()).map(Self::Other);
        encoding.ok_or_else(|| {
            error!(InvalidArgument, "encoding \"{name}\" is not supported; convert the data to UTF8")
        })
    }
}

pub(super) fn parse_utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|source| {
        error!(
            InvalidEncoding,
            "invalid byte sequence for encoding \"UTF8\": {:#04x}; name the data's encoding, as in ENCODING 'WIN1252'",
            bytes[source.valid_up_to()]
        )
    })
}

pub(super) struct Transcoder {
    encoding: TextEncoding,
    /// The first bytes, until there are enough to recognize a byte order mark.
    prefix: Option<Vec<u8>>,
    decoder: Option<Decoder>,
    /// The start of a code at the end of the last piece, if the encoding has [`Overrides`].
    incomplete_code: Vec<u8>,
    has_zero_byte: bool,
}

impl Transcoder {
    pub fn new(encoding: TextEncoding) -> Self {
        Self {
            encoding,
            prefix: Some(Vec::new()),
            decoder: None,
            incomplete_code: Vec::new(),
            has_zero_byte: false,
        }
    }

    /// Input in UTF-8 is not validated. After an error, `output` has the text before the invalid bytes.
    pub fn append_as_utf8(&mut self, bytes: &[u8], is_last: bool, output: &mut Vec<u8>) -> Result<()> {
        if let Some(mut prefix) = self.prefix.take() {
            prefix.extend_from_slice(bytes);
            if prefix.len() < MAX_BYTE_ORDER_MARK_BYTES && !is_last {
                self.prefix = Some(prefix);
                return Ok(());
            }
            if let Some((encoding, mark_bytes)) = Encoding::for_bom(&prefix) {
                self.encoding =
                    if encoding == UTF_8 { TextEncoding::Utf8 } else { TextEncoding::Other(encoding) };
                prefix.drain(..mark_bytes);
            }
            return self.append_as_utf8(&prefix, is_last, output);
        }
        match self.encoding {
            TextEncoding::Utf8 => output.extend_from_slice(bytes),
            TextEncoding::Latin1 => {
                output.extend_from_slice(encoding_rs::mem::decode_latin1(bytes).as_bytes())
            }
            TextEncoding::Other(encoding) => self.decode_with_overrides(encoding, bytes, is_last, output)?,
        }
        Ok(())
    }

    fn decode_with_overrides(
        &mut self,
        encoding: &'static Encoding,
        bytes: &[u8],
        is_last: bool,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let Some(overrides) = Overrides::from_encoding(encoding) else {
            return self.decode_bytes(encoding, bytes, is_last, output);
        };
        let (mut input, mut start, mut end) = ([&self.incomplete_code, bytes].concat(), 0, 0);
        while let Some((length, character)) = overrides.read_code(&input[end..]) {
            if let Some(character) = character {
                self.decode_bytes(encoding, &input[start..end], false, output)?;
                output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                start = end + length;
            }
            end += length;
        }
        self.incomplete_code = input.split_off(if is_last { input.len() } else { end });
        self.decode_bytes(encoding, &input[start..], is_last, output)
    }

    fn decode_bytes(
        &mut self,
        encoding: &'static Encoding,
        bytes: &[u8],
        is_last: bool,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let decoder = self.decoder.get_or_insert_with(|| encoding.new_decoder_without_bom_handling());
        let max_bytes = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
        let start = output.len();
        output.resize(start + max_bytes.expect("a piece of input is far smaller than the address space"), 0);
        let (outcome, _, written_bytes) =
            decoder.decode_to_utf8_without_replacement(bytes, &mut output[start..], is_last);
        output.truncate(start + written_bytes);
        // The decoder turns the bytes that a Windows code page lacks into the control characters U+0080 to U+009F.
        if encoding.name().starts_with("windows")
            && let Some(offset) =
                output[start..].windows(2).position(|pair| matches!(pair, [0xc2, 0x80..=0x9f]))
        {
            let byte = output[start + offset + 1];
            output.truncate(start + offset);
            bail!(
                UntranslatableCharacter,
                "byte {byte:#04x} is no character in encoding \"{}\"",
                encoding.name()
            );
        }
        let is_valid = outcome == DecoderResult::InputEmpty;
        self.has_zero_byte = self.has_zero_byte || bytes.contains(&0);
        // Every delimiter and line break has a zero byte in UTF-16. What psql leaves of a file could pass for its header.
        if self.encoding.is_utf16() && !self.has_zero_byte && (is_last || !is_valid) {
            bail!(
                InvalidEncoding,
                "the data is UTF-16 without its zero bytes, at which psql's \\copy truncates each line; save the file as UTF-8, or use FROM PROGRAM 'iconv -f UTF-16 -t UTF-8 FILE'"
            );
        }
        if !is_valid {
            bail!(InvalidEncoding, "invalid byte sequence for encoding \"{}\"", encoding.name());
        }
        Ok(())
    }
}
