-- PostgreSQL's catalog, as far as clients read it, in terms of the schema `system`.
-- A table here is always empty. A function is a macro over its arguments $1, $2, ... One whose name ends in /N
-- is for the calls with N arguments.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, nspname, nspowner, acl::text[] AS nspacl
FROM (
    SELECT schema_id, name, owner_id, acl FROM system.schemas
    UNION ALL VALUES (11, 'pg_catalog', 10, NULL), (13000, 'information_schema', 10, NULL)
) AS n (oid, nspname, nspowner, acl);

-- ADBC lists only the schemas of the database with the name under which it has connected.
CREATE VIEW pg_catalog.pg_database AS
SELECT oid, datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace,
    'C' AS datcollate, 'C' AS datctype, NULL::text AS daticulocale, NULL::text[] AS datacl
FROM (VALUES (1, current_database()), (2, "$connected_database"())) AS d (oid, datname)
WHERE oid = 1 OR datname <> current_database();

CREATE VIEW pg_catalog.pg_tablespace AS SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner;

CREATE VIEW pg_catalog.pg_roles AS
SELECT role_id AS oid, name AS rolname, is_administrator AS rolsuper, inherits AS rolinherit, false AS rolcreaterole,
    false AS rolcreatedb, can_login AS rolcanlogin, false AS rolreplication, connection_limit AS rolconnlimit,
    NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, settings::text[] AS rolconfig
FROM system.roles;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT role_id AS roleid, member_id AS member, 10 AS grantor, has_admin_option AS admin_option
FROM system.memberships WHERE is_direct;

CREATE VIEW pg_catalog.pg_db_role_setting AS
SELECT 0 AS setdatabase, role_id AS setrole, settings::text[] AS setconfig FROM system.roles WHERE settings IS NOT NULL;

CREATE VIEW pg_catalog.pg_default_acl AS
SELECT 0 AS oid, owner_id AS defaclrole, schema_id AS defaclnamespace,
    CASE object_kind WHEN 'schema' THEN 'n' ELSE 'r' END AS defaclobjtype, acl::text[] AS defaclacl
FROM system.default_privileges;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_settings AS SELECT name, setting FROM system.settings;

CREATE VIEW pg_catalog.pg_class AS
SELECT relation_id AS oid, name AS relname, schema_id AS relnamespace, 0 AS reltype, 0 AS reloftype,
    owner_id AS relowner, 0 AS relam, 0 AS reltablespace, 0 AS relpages, -1::real AS reltuples,
    0 AS reltoastrelid, false AS relhasindex, false AS relisshared,
    CASE schema_name WHEN 'pg_temp' THEN 't' ELSE 'p' END AS relpersistence,
    CASE kind WHEN 'view' THEN 'v' ELSE 'r' END::"char" AS relkind, 0::smallint AS relchecks, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    true AS relispopulated, 'd' AS relreplident, false AS relispartition, acl::text[] AS relacl,
    NULL::text[] AS reloptions, NULL::text AS relpartbound
FROM (SELECT * FROM system.relations UNION ALL SELECT * FROM system.builtin_relations) AS relations;

-- The rule of a view has the view's id. dbt learns here which views a cascade drops.
CREATE VIEW pg_catalog.pg_depend AS
SELECT 'pg_rewrite'::regclass::int AS classid, view_id AS objid, 0 AS objsubid,
    'pg_class'::regclass::int AS refclassid, relation_id AS refobjid, 0 AS refobjsubid,
    CASE relation_id WHEN view_id THEN 'i' ELSE 'n' END AS deptype
FROM system.view_dependencies;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT relation_id AS attrelid, name AS attname, type_id AS atttypid, -1 AS attstattarget, typlen AS attlen,
    ordinal_position::smallint AS attnum, 0 AS attndims, type_modifier AS atttypmod, typstorage AS attstorage,
    '' AS attcompression, is_not_null AS attnotnull, default_expression IS NOT NULL AS atthasdef,
    '' AS attidentity, '' AS attgenerated,
    false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0 AS attcollation, NULL::text[] AS attacl,
    NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM (SELECT * FROM system.columns UNION ALL SELECT * FROM system.builtin_columns) AS columns
JOIN pg_catalog.pg_type ON oid = type_id;

CREATE VIEW pg_catalog.pg_type AS
WITH scalars (oid, name, length, category, array_oid) AS (
    VALUES (16, 'bool', 1, 'B', 1000), (17, 'bytea', -1, 'U', 1001), (19, 'name', 64, 'S', 1003),
        (20, 'int8', 8, 'N', 1016), (21, 'int2', 2, 'N', 1005), (23, 'int4', 4, 'N', 1007),
        (25, 'text', -1, 'S', 1009), (26, 'oid', 4, 'N', 1028), (700, 'float4', 4, 'N', 1021),
        (701, 'float8', 8, 'N', 1022), (1043, 'varchar', -1, 'S', 1015), (1082, 'date', 4, 'D', 1182),
        (1083, 'time', 8, 'D', 1183), (1114, 'timestamp', 8, 'D', 1115), (1184, 'timestamptz', 8, 'D', 1185),
        (1186, 'interval', 16, 'T', 1187), (1700, 'numeric', -1, 'N', 1231), (114, 'json', -1, 'U', 199),
        (3802, 'jsonb', -1, 'U', 3807), (2249, 'record', -1, 'P', 2287)
), types AS (
    SELECT type.* FROM scalars, unnest(
        ARRAY[oid, array_oid], ARRAY[name, '_' || name], ARRAY[length, -1], ARRAY[category, 'A'], ARRAY[array_oid, 0],
        ARRAY[0, oid]
    ) AS type (oid, name, length, category, array_oid, element_oid)
)
SELECT oid, name AS typname, 11 AS typnamespace, 10 AS typowner, length::smallint AS typlen, 'b' AS typtype,
    category AS typcategory, true AS typisdefined, ',' AS typdelim, 0 AS typrelid, element_oid AS typelem,
    array_oid AS typarray, CASE category WHEN 'A' THEN 'array_' ELSE name END || 'in' AS typinput,
    CASE WHEN category = 'A' THEN 'array_'
        WHEN category IN ('D', 'T', 'P') OR name IN ('numeric', 'json', 'jsonb') THEN name || '_'
        ELSE name END || 'recv' AS typreceive,
    name || 'send' AS typsend, CASE WHEN length < 0 THEN 'x' ELSE 'p' END AS typstorage, false AS typnotnull,
    0 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0 AS typcollation, NULL::text AS typdefault
FROM types;

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, owner AS tableowner, NULL::text AS tablespace,
    false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM system.relations WHERE kind <> 'view';

CREATE VIEW pg_catalog.pg_views AS
SELECT schema_name AS schemaname, name AS viewname, owner AS viewowner, definition
FROM system.relations WHERE kind = 'view';

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT 0 AS oid, relation_id AS adrelid, ordinal_position::smallint AS adnum, expression AS adbin FROM system.defaults;

CREATE VIEW pg_catalog.pg_description AS
SELECT relation_id AS objoid, id AS classoid, ordinal_position AS objsubid, comment AS description
FROM system.comments, pg_catalog."$catalog_relations" WHERE name = 'pg_class';

CREATE TABLE pg_catalog.pg_am (oid int, amname text, amtype text);
CREATE TABLE pg_catalog.pg_collation (oid int, collname text, collnamespace int);
CREATE TABLE pg_catalog.pg_constraint (
    oid int, conname text, connamespace int, contype text, conrelid int, contypid int, conindid int,
    confrelid int, conkey text, confkey text
);
CREATE TABLE pg_catalog.pg_enum (oid int, enumtypid int, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (oid int, extname text, extnamespace int, extversion text);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid int, ftserver int, ftoptions text);
CREATE TABLE pg_catalog.pg_index (
    indexrelid int, indrelid int, indisunique boolean, indisprimary boolean, indisvalid boolean, indkey text
);
CREATE TABLE pg_catalog.pg_indexes (schemaname text, tablename text, indexname text, indexdef text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid int, inhparent int, inhseqno int);
CREATE TABLE pg_catalog.pg_matviews (schemaname text, matviewname text, matviewowner text, definition text);
CREATE TABLE pg_catalog.pg_opclass (oid int, opcname text, opcdefault boolean);
CREATE TABLE pg_catalog.pg_partitioned_table (partrelid int, partstrat text);
CREATE TABLE pg_catalog.pg_policy (oid int, polname text, polrelid int);
CREATE TABLE pg_catalog.pg_proc (oid int, proname text, pronamespace int, prokind text, prorettype int);
CREATE TABLE pg_catalog.pg_publication (oid int, pubname text);
CREATE TABLE pg_catalog.pg_range (rngtypid int, rngsubtype int, rngmultitypid int);
CREATE TABLE pg_catalog.pg_rewrite (oid int, rulename text, ev_class int);
CREATE TABLE pg_catalog.pg_sequence (seqrelid int, seqtypid int);
CREATE TABLE pg_catalog.pg_shdescription (objoid int, classoid int, description text);
CREATE TABLE pg_catalog.pg_stat_user_tables (relid int, schemaname text, relname text, n_live_tup bigint);
CREATE TABLE pg_catalog.pg_statistic_ext (oid int, stxrelid int, stxname text);
CREATE TABLE pg_catalog.pg_trigger (oid int, tgrelid int, tgname text);

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, coalesce(owner, 'plimsoll') AS schema_owner
FROM pg_catalog.pg_namespace LEFT JOIN system.schemas ON schema_id = oid WHERE is_accessible IS NOT FALSE;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
    CASE WHEN kind = 'view' THEN 'VIEW' WHEN schema_name = 'pg_temp' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END
        AS table_type,
    CASE kind WHEN 'table' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM system.relations WHERE is_accessible;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, name AS table_name,
    definition AS view_definition, 'NO' AS is_updatable
FROM system.relations WHERE kind = 'view' AND is_accessible;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, schema_name AS table_schema, r.name AS table_name,
    c.name AS column_name, ordinal_position, default_expression AS column_default,
    CASE WHEN is_not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
    CASE typcategory WHEN 'A' THEN 'ARRAY' ELSE format_type(type_id, -1) END AS data_type,
    CASE typname WHEN 'varchar' THEN nullif(type_modifier, -1) - 4 END AS character_maximum_length,
    NULL::int AS character_octet_length,
    CASE typname WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) / 65536 WHEN 'int2' THEN 16 WHEN 'int4' THEN 32
        WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53 END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536
        WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
    NULL::text AS collation_name, NULL::text AS domain_name, 'pg_catalog' AS udt_schema, typname AS udt_name,
    'NO' AS is_identity, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM system.columns AS c
JOIN system.relations AS r ON r.relation_id = c.relation_id AND is_accessible
JOIN pg_catalog.pg_type ON oid = type_id;

CREATE VIEW information_schema.enabled_roles AS
SELECT name AS role_name FROM system.roles
WHERE name IN (SELECT role_name FROM system.memberships WHERE member_name = current_user AND is_inherited)
    OR (SELECT bool_or(is_administrator) FROM system.roles WHERE name = current_user);

CREATE VIEW information_schema.applicable_roles AS
SELECT member_name AS grantee, role_name, CASE WHEN has_admin_option THEN 'YES' ELSE 'NO' END AS is_grantable
FROM system.memberships WHERE is_direct AND member_name IN (SELECT role_name FROM information_schema.enabled_roles);

CREATE VIEW pg_catalog."$table_privileges" AS
SELECT grantor, CASE grantee WHEN 'public' THEN 'PUBLIC' ELSE grantee END AS grantee, datname AS table_catalog,
    schema_name AS table_schema, object_name AS table_name, privilege_type,
    CASE WHEN strpos(grant_options, privilege_type) > 0 OR pg_has_role(grantee, owner, 'USAGE') THEN 'YES' ELSE 'NO' END
        AS is_grantable,
    CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM pg_catalog.pg_database, system.grants, unnest(string_to_array(privileges, ', ')) AS p (privilege_type)
WHERE object_kind = 'table';

CREATE VIEW information_schema.table_privileges AS
SELECT * FROM pg_catalog."$table_privileges"
WHERE grantee = 'PUBLIC' OR grantor IN (SELECT role_name FROM information_schema.enabled_roles)
    OR grantee IN (SELECT role_name FROM information_schema.enabled_roles);

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM pg_catalog."$table_privileges"
WHERE grantor IN (SELECT role_name FROM information_schema.enabled_roles)
    OR grantee IN (SELECT role_name FROM information_schema.enabled_roles);

CREATE TABLE information_schema.table_constraints (
    constraint_catalog text, constraint_schema text, constraint_name text, table_catalog text,
    table_schema text, table_name text, constraint_type text
);
CREATE TABLE information_schema.key_column_usage (
    constraint_catalog text, constraint_schema text, constraint_name text, table_catalog text,
    table_schema text, table_name text, column_name text, ordinal_position int
);
CREATE TABLE information_schema.constraint_column_usage (
    table_schema text, table_name text, column_name text, constraint_schema text, constraint_name text
);
CREATE TABLE information_schema.referential_constraints (
    constraint_schema text, constraint_name text, unique_constraint_schema text, unique_constraint_name text
);
CREATE TABLE information_schema.routines (routine_schema text, routine_name text, routine_type text);

-- The words that PostgreSQL quotes as names.
CREATE FUNCTION "$keywords" RETURN (
    ' all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean '
    || 'both case cast char character check coalesce collate collation column concurrently constraint create '
    || 'cross current_catalog current_date current_role current_schema current_time current_timestamp '
    || 'current_user dec decimal default deferrable desc distinct do else end except exists extract false '
    || 'fetch float for foreign freeze from full grant greatest group grouping having ilike in initially '
    || 'inner inout int integer intersect interval into is isnull join lateral leading least left like limit '
    || 'localtime localtimestamp national natural nchar none normalize not notnull null nullif numeric '
    || 'offset on only or order out outer overlaps overlay placing position precision primary real '
    || 'references returning right row select session_user setof similar smallint some substring symmetric '
    || 'table tablesample then time timestamp to trailing treat trim true union unique user using values '
    || 'varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists '
    || 'xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable '
);
CREATE FUNCTION "$is_keyword" RETURN strpos("$keywords"(), ' ' || $1 || ' ') > 0;
CREATE VIEW pg_catalog."$pg_get_keywords" AS
SELECT word FROM unnest(string_to_array(trim("$keywords"()), ' ')) AS keywords (word);

CREATE FUNCTION "$quote_name" RETURN
CASE WHEN $1 ~ '^[a-z_][a-z0-9_]*$' AND NOT "$is_keyword"($1) THEN $1 ELSE '"' || replace($1, '"', '""') || '"' END;

-- Each relation that a regclass can name, with its text. A table of --data also has its name in lower case.
CREATE VIEW pg_catalog."$relations" AS
SELECT id AS "$id", name AS "$name", is_folded AS "$is_folded", schema_name AS "$schema",
    is_visible AS "$is_visible",
    CASE WHEN is_visible THEN '' ELSE "$quote_name"(schema_name) || '.' END || "$quote_name"(name) AS "$text"
FROM (
    SELECT relation_id, name, owner_id = 10, schema_name, is_visible FROM system.relations
    UNION ALL SELECT relation_id, name, false, schema_name, is_visible FROM system.builtin_relations
    UNION ALL SELECT id, name, false, 'pg_catalog', true FROM pg_catalog."$catalog_relations"
) AS relations (id, name, is_folded, schema_name, is_visible);

CREATE FUNCTION format_type RETURN
CASE $1 WHEN 16 THEN 'boolean' WHEN 17 THEN 'bytea' WHEN 19 THEN 'name' WHEN 20 THEN 'bigint'
    WHEN 21 THEN 'smallint' WHEN 23 THEN 'integer' WHEN 25 THEN 'text' WHEN 26 THEN 'oid' WHEN 700 THEN 'real'
    WHEN 701 THEN 'double precision' WHEN 1082 THEN 'date'
    WHEN 1043 THEN 'character varying' || CASE WHEN $2::int > 4 THEN '(' || ($2::int - 4)::text || ')' ELSE '' END
    WHEN 1083 THEN 'time without time zone' WHEN 1114 THEN 'timestamp without time zone'
    WHEN 1042 THEN 'character' WHEN 1184 THEN 'timestamp with time zone' WHEN 1186 THEN 'interval'
    WHEN 114 THEN 'json' WHEN 3802 THEN 'jsonb' WHEN 2249 THEN 'record' WHEN 199 THEN 'json[]' WHEN 3807 THEN 'jsonb[]'
    WHEN 2287 THEN 'record[]' WHEN 1000 THEN 'boolean[]' WHEN 1001 THEN 'bytea[]' WHEN 1003 THEN 'name[]'
    WHEN 1016 THEN 'bigint[]' WHEN 1005 THEN 'smallint[]' WHEN 1007 THEN 'integer[]' WHEN 1009 THEN 'text[]'
    WHEN 1028 THEN 'oid[]' WHEN 1021 THEN 'real[]' WHEN 1022 THEN 'double precision[]' WHEN 1015 THEN 'character varying[]'
    WHEN 1182 THEN 'date[]' WHEN 1183 THEN 'time without time zone[]' WHEN 1115 THEN 'timestamp without time zone[]'
    WHEN 1185 THEN 'timestamp with time zone[]' WHEN 1187 THEN 'interval[]' WHEN 1231 THEN 'numeric[]'
    WHEN 18 THEN '"char"' WHEN 1002 THEN '"char"[]'
    WHEN 1014 THEN 'character[]' WHEN 2205 THEN 'regclass' WHEN 2210 THEN 'regclass[]' WHEN 2206 THEN 'regtype'
    WHEN 2211 THEN 'regtype[]' WHEN 4089 THEN 'regnamespace' WHEN 4090 THEN 'regnamespace[]'
    WHEN 1700 THEN 'numeric' || CASE WHEN $2::int >= 4
        THEN '(' || (($2::int - 4) / 65536)::text || ',' || (($2::int - 4) % 65536)::text || ')' ELSE '' END
END;

-- The inner names cannot occur in an argument, so they capture none of its columns.
CREATE FUNCTION pg_get_userbyid RETURN (
    SELECT max("$name") FROM (SELECT oid, rolname FROM pg_catalog.pg_roles) AS "$t" ("$id", "$name")
    WHERE "$id" = $1
);
CREATE FUNCTION pg_get_viewdef RETURN (
    SELECT max("$sql") FROM (
        SELECT relation_id, definition FROM system.relations
        UNION ALL SELECT relation_id, definition FROM system.builtin_relations
    ) AS "$t" ("$id", "$sql")
    WHERE "$id" = $1
);
CREATE FUNCTION regclassout RETURN (SELECT max("$text") FROM pg_catalog."$relations" WHERE "$id" = $1);
-- The last part of a qualified name, and the part before it or an empty string.
CREATE FUNCTION "$parse_name" RETURN CASE WHEN $1 ~ '"\s*$'
    THEN replace(regexp_replace($1, '^(?:(?:"[^"]*"|[^".]*)\s*\.)*\s*"((?:[^"]|"")*)"\s*$', '\1'), '""', '"')
    ELSE lower(trim(regexp_replace($1, '^.*\.', '')))
END;
CREATE FUNCTION "$parse_schema" RETURN
"$parse_name"(regexp_replace($1, '\.?\s*(?:"(?:[^"]|"")*"|[^".]*)\s*$', ''));
CREATE FUNCTION "$find_relation" RETURN (
    SELECT coalesce(max("$id") FILTER (WHERE NOT "$is_folded" OR "$name" = lower("$name")), max("$id"))
    FROM pg_catalog."$relations"
    WHERE $1::text = "$id"::text
        OR "$parse_name"($1::text) IN ("$name", CASE WHEN "$is_folded" THEN lower("$name") END)
        AND "$parse_schema"($1::text) IN ("$schema", CASE WHEN "$is_visible" THEN '' END)
);
-- A type's name without its schema, quotes, modifiers and array bounds. The modifier of float decides the type.
CREATE FUNCTION "$parse_type" RETURN
CASE WHEN $1::text ~* '^\s*float\s*\(\s*(1?\d|2[0-4])\s*\)' THEN 'real'
    WHEN $1::text ~* '^\s*interval\s+(year|month|day|hour|minute|second)' THEN 'interval'
    ELSE trim(regexp_replace(
        lower($1::text), '(^\s*"?pg_catalog"?\s*\.|\([-0-9, ]*\)|\[[0-9 ]*\]|\sarray|"|\s)+', ' ', 'g'
    ))
END;
CREATE FUNCTION "$find_type" RETURN (
    SELECT max("$id") FROM (
        SELECT type.*, oid, typname FROM (
            SELECT oid, typname, typarray FROM pg_catalog.pg_type
            UNION ALL VALUES (23, 'int', 1007), (1700, 'decimal', 1231), (1700, 'dec', 1231), (701, 'float', 1022),
                (1042, 'bpchar', 1014), (1042, 'char', 1014), (1043, 'char varying', 1015), (2205, 'regclass', 2210),
                (2206, 'regtype', 2211), (4089, 'regnamespace', 4090), (18, 'char', 1002)
        ) AS names, unnest(ARRAY[oid, nullif(typarray, 0)], ARRAY[false, true]) AS type (id, is_array)
    ) AS "$t" ("$id", "$is_array", "$base_id", "$name")
    WHERE "$parse_type"($1) IN ("$name", format_type("$base_id", -1), "$base_id"::text)
        AND "$is_array" = ($1::text ~* '(\]|\sarray)\s*$')
        -- A quoted name is exact, and no keyword.
        AND ($1::text !~ '"[^.]*$' OR strpos($1::text, '"' || "$name" || '"') > 0
            AND ("$base_id" = 18 OR "$name" NOT IN ('int', 'decimal', 'dec', 'float', 'char', 'char varying')))
        AND ("$base_id" <> 18 OR $1::text ~ '"char"|^18$')
);
-- Clients compare with the id of pg_toast, which has no relations here.
CREATE FUNCTION regnamespaceout RETURN (
    SELECT max("$name") FROM (
        SELECT oid, nspname FROM pg_catalog.pg_namespace UNION ALL VALUES (99, 'pg_toast')
    ) AS "$t" ("$id", "$name")
    WHERE "$id" = $1
);
CREATE FUNCTION "$find_schema" RETURN (
    SELECT max("$id") FROM (
        SELECT oid, nspname FROM pg_catalog.pg_namespace UNION ALL VALUES (99, 'pg_toast')
    ) AS "$t" ("$id", "$name")
    WHERE "$parse_name"($1::text) IN ("$name", "$id"::text)
);
CREATE FUNCTION to_regclass RETURN "$find_relation"($1)::regclass;
CREATE FUNCTION to_regtype RETURN "$find_type"($1)::regtype;
CREATE FUNCTION to_regnamespace RETURN "$find_schema"($1)::regnamespace;
-- $2 is half of the unit.
CREATE FUNCTION "$format_size" RETURN (($1::bigint / $2 + CASE WHEN $1::bigint < 0 THEN -1 ELSE 1 END) / 2)::text || $3;
CREATE FUNCTION pg_size_pretty RETURN CASE
    WHEN abs($1::bigint) < 10240 THEN $1::text || ' bytes'
    WHEN abs($1::bigint) / 512 < 20479 THEN "$format_size"($1, 512, ' kB')
    WHEN abs($1::bigint) / 524288 < 20479 THEN "$format_size"($1, 524288, ' MB')
    WHEN abs($1::bigint) / 536870912 < 20479 THEN "$format_size"($1, 536870912, ' GB')
    WHEN abs($1::bigint) / 549755813888 < 20479 THEN "$format_size"($1, 549755813888, ' TB')
    ELSE "$format_size"($1, 562949953421312, ' PB')
END;
CREATE FUNCTION pg_encoding_to_char RETURN CASE $1 WHEN 6 THEN 'UTF8' ELSE '' END;
CREATE FUNCTION pg_my_temp_schema RETURN coalesce("$find_schema"('pg_temp'), 0);
-- A session sees only its own temporary schema.
CREATE FUNCTION pg_is_other_temp_schema RETURN false;
-- No function takes an advisory lock.
CREATE FUNCTION pg_advisory_unlock_all RETURN ''::text;
CREATE FUNCTION pg_is_in_recovery RETURN false;
CREATE FUNCTION pg_type_is_visible, pg_function_is_visible, pg_collation_is_visible RETURN true;
CREATE FUNCTION pg_table_is_visible RETURN (
    $1 NOT IN (
        SELECT relation_id FROM system.relations WHERE NOT is_visible
        UNION ALL SELECT relation_id FROM system.builtin_relations WHERE NOT is_visible
    )
);
-- Each role's groups, under each way to name the role. An empty name is the current role.
CREATE VIEW pg_catalog."$memberships" AS
SELECT "$member", m.role_id AS "$role_id", role_name AS "$role", is_inherited AS "$is_inherited",
    is_administrator AS "$is_administrator"
FROM system.memberships AS m JOIN system.roles AS r ON r.role_id = member_id,
    unnest(ARRAY[member_name, member_id::text, CASE member_name WHEN current_user THEN '' END]) AS k ("$member");
-- Each object's grants, under each way to name the object.
CREATE VIEW pg_catalog."$grants" AS
SELECT object_kind AS "$kind", "$object", grantee AS "$grantee",
    ', ' || privileges || ', ' || replace(grant_options || ',', ',', ' WITH GRANT OPTION,') AS "$privileges"
FROM (
    SELECT object_kind, object_id, schema_name, object_name, is_visible, grantee, privileges, grant_options FROM system.grants
    UNION ALL VALUES ('schema', 11, NULL, 'pg_catalog', true, 'public', 'USAGE', ''),
        ('schema', 13000, NULL, 'information_schema', true, 'public', 'USAGE', '')
    UNION ALL SELECT 'table', id, 'pg_catalog', name, true, 'public', 'SELECT', '' FROM pg_catalog."$catalog_relations"
    UNION ALL SELECT 'table', relation_id, schema_name, name, is_visible, 'public', 'SELECT', '' FROM system.builtin_relations
) AS grants, unnest(
    ARRAY['.' || object_id::text, schema_name || '.' || object_name, CASE WHEN is_visible THEN '.' || object_name END]
) AS k ("$object");
-- The arguments are the kind, the role, the object and a list of privileges, of which one suffices.
CREATE FUNCTION "$has_privilege" RETURN (
    SELECT bool_or("$is_granted") FROM (
        SELECT "$object", "$member", "$is_administrator" OR "$is_inherited" AND "$role" = "$grantee"
            AND "$privileges" ~ (', (' || regexp_replace(upper(trim($4::text)), '\s*,\s*', '|', 'g') || '),') AS "$is_granted"
        FROM pg_catalog."$grants", pg_catalog."$memberships" WHERE "$kind" = $1
    ) AS "$t"
    WHERE "$member" = $2::text AND "$object" = $3
);
CREATE FUNCTION has_table_privilege, has_any_column_privilege
RETURN "$has_privilege"('table', $1, "$parse_schema"($2::text) || '.' || "$parse_name"($2::text), $3);
CREATE FUNCTION "has_table_privilege/2", "has_any_column_privilege/2" RETURN has_table_privilege('', $1, $2);
CREATE FUNCTION has_column_privilege RETURN has_table_privilege($1, $2, $4);
CREATE FUNCTION "has_column_privilege/3" RETURN has_table_privilege($1, $3);
CREATE FUNCTION has_schema_privilege RETURN "$has_privilege"('schema', $1, '.' || $2::text, $3);
CREATE FUNCTION "has_schema_privilege/2" RETURN has_schema_privilege('', $1, $2);
CREATE FUNCTION has_database_privilege
RETURN "$has_privilege"('database', $1, '.1', regexp_replace($3::text, 'temp(orary)?', 'temporary', 'i'));
CREATE FUNCTION "has_database_privilege/2" RETURN has_database_privilege('', $1, $2);
CREATE FUNCTION pg_has_role RETURN (
    SELECT count(*) > 0 FROM pg_catalog."$memberships"
    WHERE "$member" = $1::text AND (
        "$is_administrator" OR $2::text IN ("$role", "$role_id"::text) AND ("$is_inherited" OR $3::text ~* 'member')
    )
);
CREATE FUNCTION "pg_has_role/2" RETURN pg_has_role('', $1, $2);
CREATE FUNCTION pg_relation_size, pg_table_size, pg_total_relation_size, pg_database_size RETURN NULL::bigint;
CREATE FUNCTION col_description RETURN (
    SELECT max("$text") FROM system.comments AS "$t" ("$id", "$position", "$text") WHERE "$id" = $1 AND "$position" = $2
);
CREATE FUNCTION obj_description RETURN
CASE WHEN coalesce($2::text, 'pg_class') = 'pg_class' THEN col_description($1, 0) END;
CREATE FUNCTION pg_get_expr RETURN $1::text;
CREATE FUNCTION shobj_description, pg_get_constraintdef,
    pg_get_indexdef, pg_get_partkeydef, pg_get_serial_sequence
RETURN NULL::text;
