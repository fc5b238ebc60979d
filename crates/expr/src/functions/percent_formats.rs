//! Translates the formats of `strftime` and `date_format` to templates of `to_char`.

use plimsoll_protocol::{Result, bail};

use super::Type::Text;
use super::{Overload, define_text};
use crate::text_writer::TextWriter;

/// Each specifier, without its `%`, with the template that it stands for.
type Specifiers = &'static [(&'static str, &'static str)];

#[rustfmt::skip]
const COMMON_SPECIFIERS: Specifiers = &[
    ("%", "%"), ("a", "Dy"), ("b", "Mon"), ("d", "DD"), ("f", "US"), ("H", "HH24"), ("I", "HH12"), ("j", "DDD"),
    ("m", "MM"), ("p", "AM"), ("S", "SS"), ("T", "HH24:MI:SS"), ("Y", "YYYY"), ("y", "YY"),
];
#[rustfmt::skip]
const C_SPECIFIERS: Specifiers = &[
    ("A", "FMDay"), ("B", "FMMonth"), ("c", "YYYY-MM-DD HH24:MI:SS"), ("G", "IYYY"), ("g", "MS"), ("M", "MI"),
    ("u", "ID"), ("V", "IW"), ("X", "HH24:MI:SS"), ("x", "YYYY-MM-DD"), ("-d", "FMDD"), ("-H", "FMHH24"),
    ("-I", "FMHH12"), ("-j", "FMDDD"), ("-M", "FMMI"), ("-m", "FMMM"), ("-S", "FMSS"), ("-y", "FMYY"),
];
#[rustfmt::skip]
const MYSQL_SPECIFIERS: Specifiers = &[
    ("c", "FMMM"), ("e", "FMDD"), ("h", "HH12"), ("i", "MI"), ("k", "FMHH24"), ("l", "FMHH12"), ("M", "FMMonth"),
    ("r", "HH12:MI:SS AM"), ("s", "SS"), ("v", "IW"), ("W", "FMDay"), ("x", "IYYY"),
];

pub(super) const OVERLOADS: &[Overload] = &[
    define_text("translate c format", &[Text], |row, output| {
        translate_format(row.get_text(0), C_SPECIFIERS, output)
    })
    .mark_partial(),
    define_text("translate mysql format", &[Text], |row, output| {
        translate_format(row.get_text(0), MYSQL_SPECIFIERS, output)
    })
    .mark_partial(),
];

/// All text between two specifiers is quoted, even if it is empty, so that adjacent keywords stay apart.
fn translate_format(format: &str, specifiers: Specifiers, output: &mut TextWriter) -> Result<()> {
    let mut characters = format.chars();
    output.push_char('"')?;
    while let Some(character) = characters.next() {
        match character {
            '%' => {
                let rest = characters.as_str();
                let mut known = COMMON_SPECIFIERS.iter().chain(specifiers);
                let Some((specifier, template)) = known.find(|(specifier, _)| rest.starts_with(specifier))
                else {
                    bail!(
                        Unsupported,
                        "format specifier \"%{}\" is not supported",
                        String::from_iter(characters.next())
                    );
                };
                write!(output, "\"{template}\"")?;
                characters = rest[specifier.len()..].chars();
            }
            // It is written outside the quotes.
            '"' => output.push_str(r#""\"""#)?,
            '\\' => bail!(Unsupported, "a backslash is not supported in a date format"),
            _ => output.push_char(character)?,
        }
    }
    output.push_char('"')
}
