//! The `Authorization` header, which HTTP and Flight SQL share.

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};

/// Some Flight SQL drivers omit the padding.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

#[derive(Debug, PartialEq)]
pub enum Credentials {
    Password { user_name: String, password: String },
    Token(String),
}

impl Credentials {
    /// Returns `None` if `header` is malformed or has another scheme.
    pub fn parse(header: &[u8]) -> Option<Self> {
        let (scheme, value) = str::from_utf8(header).ok()?.split_once(' ')?;
        match scheme.to_ascii_lowercase().as_str() {
            "basic" => {
                let decoded = String::from_utf8(BASE64.decode(value.trim()).ok()?).ok()?;
                let (user_name, password) = decoded.split_once(':')?;
                Some(Self::Password { user_name: user_name.into(), password: password.into() })
            }
            "bearer" => Some(Self::Token(value.trim().into())),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Credentials;

    #[test]
    fn schemes_ignore_case_and_padding_is_optional() {
        let expected = Some(Credentials::Password { user_name: "ada".into(), password: "a:b:".into() });
        assert_eq!(Credentials::parse(b"Basic YWRhOmE6Yjo="), expected);
        assert_eq!(Credentials::parse(b"bASIC YWRhOmE6Yjo"), expected);
        assert_eq!(Credentials::parse(b"bearer 1f"), Some(Credentials::Token("1f".into())));
        for malformed in ["", "Basic", "Basic YWRh", "Basic !", "Digest YWRhOmE6Yjo="] {
            assert_eq!(Credentials::parse(malformed.as_bytes()), None, "{malformed}");
        }
    }
}
