//! The recursive query by which asyncpg learns an array type, before it reads or sends a value of it.

/// The only types that depend on others are arrays, whose elements asyncpg knows. It reads `"char"` columns as bytes.
const REPLACEMENT: &str = "
    SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype::bytea AS kind, NULL::int AS basetype, typelem AS elemtype,
        typdelim::bytea AS elemdelim, NULL::int AS range_subtype, NULL::text AS attrtypoids, NULL::text AS attrnames,
        0 AS depth, NULL::text AS basetype_name, format_type(typelem, -1) AS elemtype_name, NULL::text AS range_subtype_name
    FROM pg_catalog.pg_type WHERE oid = ANY ($1)";

/// Returns an equivalent query if `sql` is that one. Its parameter is an `oid[]`.
pub fn replace_type_lookup(sql: &str) -> Option<&'static str> {
    (sql.starts_with("WITH RECURSIVE typeinfo_tree(") && sql.contains("ti.oid = any($1::oid[])"))
        .then_some(REPLACEMENT)
}
