//! `restore()` of deltalake 0.22 to 0.25 commits empty lists of features under versions that have none. The kernel rejects them.

use serde_json::Value;

/// The member that lists features, and the member and the version from which it does.
const FEATURE_LISTS: [(&str, &str, u64); 2] =
    [("readerFeatures", "minReaderVersion", 3), ("writerFeatures", "minWriterVersion", 7)];

/// The length of `json` stays the same.
pub fn remove_empty_features(json: &mut [u8]) {
    for line in json.split_mut(|&byte| byte == b'\n').filter(|line| line.starts_with(br#"{"protocol":"#)) {
        let Ok(mut action) = serde_json::from_slice::<Value>(line) else { continue };
        let Some(protocol) = action["protocol"].as_object_mut() else { continue };
        for (list_name, version_name, first_version) in FEATURE_LISTS {
            if protocol.get(list_name).and_then(Value::as_array).is_some_and(Vec::is_empty)
                && protocol
                    .get(version_name)
                    .and_then(Value::as_u64)
                    .is_some_and(|version| version < first_version)
            {
                protocol.remove(list_name);
            }
        }
        let text = action.to_string();
        if let Some((start, padding)) = line.split_at_mut_checked(text.len()) {
            start.copy_from_slice(text.as_bytes());
            padding.fill(b' ');
        }
    }
}
