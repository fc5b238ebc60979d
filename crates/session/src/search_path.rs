//! The setting `search_path`: the schemas in which unqualified names of relations are looked up and created.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::Catalog;

use crate::Session;
use crate::namespace::{BUILTIN_SCHEMAS, INFORMATION_SCHEMA, USER_SCHEMA, quote_name};

/// Stands for the schema that has the name of the session's user.
const USER_PLACEHOLDER: &str = "$user";

/// The schemas that one statement sees.
#[derive(Clone, Default)]
pub struct VisibleSchemas {
    /// Those of `search_path` that exist and that the role may use, in its order.
    pub search_path: Vec<String>,
    /// Those of `pg_namespace`.
    pub all: Vec<String>,
}

pub(crate) fn needs_whole_search_path(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    sql.contains("current_schemas") || sql.contains("regnamespace")
}

impl Session {
    /// Returns the distinct names in `search_path` that the role may use, whether or not such schemas exist.
    pub(crate) fn list_search_path(&self, catalog: &Catalog) -> Vec<String> {
        let (rights, mut search_path) = (self.identity.get_rights(catalog), Vec::new());
        for name in parse_names(self.get_settings().get_search_path()).unwrap_or_default() {
            let name =
                if name == USER_PLACEHOLDER { self.identity.get_role_name(catalog).into() } else { name };
            let is_usable =
                BUILTIN_SCHEMAS.contains(&name.as_str()) || rights.require_usage(catalog, &name).is_ok();
            if is_usable && !search_path.contains(&name) {
                search_path.push(name);
            }
        }
        search_path
    }

    /// The namespaces of `--iceberg-catalog` are those that were last seen, so no relation is resolved by the result.
    pub(crate) fn list_visible_schemas(&self, catalog: &Catalog) -> VisibleSchemas {
        let iceberg_schemas = &self.service.iceberg_schemas;
        let mut all = Vec::from(["pg_catalog", INFORMATION_SCHEMA].map(String::from));
        all.extend(catalog.schemas.keys().cloned());
        all.extend(iceberg_schemas.list_cached_names(catalog));
        let mut search_path = self.list_search_path(catalog);
        search_path.retain(|name| all.contains(name) || iceberg_schemas.has_cached_name(name));
        VisibleSchemas { search_path, all }
    }

    /// Asks `--iceberg-catalog` for the names in `search_path` that are not known as schemas, and that precede the current
    /// schema. Only some `sql` [depends on the later ones](needs_whole_search_path), since relations are resolved without this.
    pub(crate) async fn refresh_search_path(&self, sql: &str) -> Result<()> {
        let catalog = self.get_cached_catalog();
        let known_names = self.list_visible_schemas(&catalog).search_path;
        let needs_all_names = needs_whole_search_path(sql);
        for name in self.list_search_path(&catalog) {
            let exists = known_names.contains(&name)
                || name != self.identity.get_role_name(&catalog)
                    && self.service.iceberg_schemas.has_schema(&name).await?;
            if exists && !needs_all_names {
                break;
            }
        }
        Ok(())
    }

    /// If so, unqualified names can be resolved without the catalog.
    pub(crate) fn has_default_search_path(&self) -> bool {
        self.get_settings().get_search_path() == USER_SCHEMA
            && !self.catalog_transaction.lock().may_have_temporary_relations()
    }
}

/// Returns `None` unless `text` is a list of names, each of which may be in double quotes.
fn parse_names(text: &str) -> Option<Vec<String>> {
    let mut is_quoted = false;
    let items = text.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let parse_name = |item: &str| match item.strip_prefix('"') {
        Some(rest) => {
            Some(rest.strip_suffix('"')?.replace("\"\"", "\"")).filter(|name| quote_name(name) == item)
        }
        None => (!item.is_empty() && !item.contains([' ', '"'])).then(|| item.to_ascii_lowercase()),
    };
    items.filter(|_| !text.trim().is_empty()).map(str::trim).map(parse_name).collect()
}

pub fn format_search_path(names: &[String]) -> String {
    let format_name = |name: &String| {
        let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
        if is_plain { name.clone() } else { quote_name(name) }
    };
    Vec::from_iter(names.iter().map(format_name)).join(", ")
}

pub fn normalize_search_path(text: &str) -> Result<String> {
    let mut names = parse_names(text)
        .ok_or_else(|| error!(InvalidArgument, "search_path \"{text}\" is not a list of names"))?;
    for (index, name) in names.iter().enumerate() {
        if BUILTIN_SCHEMAS.contains(&name.as_str())
            && name != "pg_catalog"
            && (index, name.as_str()) != (0, INFORMATION_SCHEMA)
        {
            bail!(Unsupported, "schema \"{name}\" is not supported at position {} of search_path", index + 1);
        }
    }
    if names == [INFORMATION_SCHEMA] {
        names.push(USER_SCHEMA.into());
    }
    Ok(format_search_path(&names))
}
