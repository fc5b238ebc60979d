use plimsoll_pgformat::{Parameter, Type, ValueFormat};
use plimsoll_protocol::ErrorKind;

fn list_elements(text: &str) -> Result<Vec<Option<String>>, ErrorKind> {
    let parameter = Parameter { value_type: Type::UNKNOWN, text: Some(text.into()) };
    let elements = parameter.list_elements().map_err(|error| error.kind)?;
    Ok(elements.into_iter().flatten().map(|element| element.text).collect())
}

#[test]
fn array_literals_are_parsed_or_refused() {
    let expected =
        [Some("a b"), None, Some("NULL"), Some("x,\"y"), Some("")].map(|text| text.map(String::from));
    assert_eq!(list_elements(r#" { a b ,null,"NULL", "x,\"y" ,""} "#), Ok(expected.into()));
    for malformed in ["", "{", "{a,}", "{,a}", "{\"a}", "{\"a\"b}"] {
        assert_eq!(list_elements(malformed), Err(ErrorKind::InvalidText), "{malformed}");
    }
    assert_eq!(list_elements("{{1},{2}}"), Err(ErrorKind::Unsupported));
}

/// Tries every sequence of up to six 16-bit words from a set of boundary values.
#[test]
fn binary_parameters_have_bounded_text_or_an_error() {
    const WORDS: [u16; 6] = [0, 1, 9999, 0x7fff, 0x8000, 0xffff];
    let types = [Type::FLOAT8, Type::NUMERIC, Type::DATE, Type::TIME, Type::TIMESTAMPTZ, Type::INT4_ARRAY];
    for value_type in types {
        let mut accepted_count = 0;
        for (word_count, index) in
            (0..=6).flat_map(|count| (0..6usize.pow(count)).map(move |index| (count, index)))
        {
            let words = (0..word_count).map(|position| WORDS[index / 6usize.pow(position) % 6]);
            let content: Vec<_> = words.flat_map(u16::to_be_bytes).collect();
            match Parameter::decode(value_type.clone(), ValueFormat::Binary, Some(&content)) {
                Ok(Parameter { text, .. }) => {
                    assert!((1..256).contains(&text.unwrap().len()), "{value_type} {content:?}");
                    accepted_count += 1;
                }
                Err(error) => assert_eq!(error.kind, ErrorKind::InvalidBinary),
            }
        }
        assert!(accepted_count > 0, "{value_type}");
    }
}
