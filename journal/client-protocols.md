# Checking the client protocols

## Problem

psql, psycopg, JDBC, ODBC and ADBC worked, but those drivers use only part of each protocol, and tolerate much.

## Method and findings

**PostgreSQL.** 43 raw message sequences went to PostgreSQL 15.18 and to a coordinator, and the replies were compared. 27
differed, and 18 still do. The ones that mattered:

- `$1::int` was described as `text`, and `$1 + 1` could not be described. A driver that encodes values for the described
  type fails on both. DataFusion infers types only in its own operators, and ours are function calls. A table of
  signatures would repeat the binder, so each call is instead tried with the types of its other arguments, and then with
  five common ones.
- `SET TIME ZONE 2` was reported as `+02:00`, which as input means two hours *west*.
- `SET LOCAL ...; SELECT ...` in one message ignored the setting.

A second comparison had 77 sequences, with writes, savepoints, cursors and `COPY`, and counted the committed rows after each. 37 differed, of which two were
[a bug](bugs/invalid-utf8-ends-session.md). The others are left as they are:

| Difference | Reason |
|---|---|
| Semantic errors, invalid text parameters and 25P02 come at `Describe` or `Execute`. So a `Parse` or `Bind` that is never executed does not fail its pipeline | Planning earlier would plan each query twice |
| A portal reads its tables, and a statement its time zone, at `Execute` | The same |
| Cursors and portals outlive a rollback | [Documented](../docs/statements.md#transactions-and-cursors) since 0.5.0 |
| No warning for `COMMIT` outside a block, or `BEGIN` within one | The outcome is the same |
| `FETCH` ignores the row limit of its `Execute`, and cannot read a portal before its first `Execute`. A suspended `RETURNING` counts all rows in its tag | No tested driver sends these, and no row is lost or repeated |
| Other SQLSTATEs for a finished portal and for invalid format codes. A function call message closes the connection | Errors in both |

**Flight SQL.** `FlightInfo` had no descriptor. ADBC ignores that, but the source of Arrow's Java client throws on it;
that client was not run. arrow-flight's `FlightSqlService` has no `GetSchema` and lists actions that do not exist here, so
the server implements `FlightService` itself.

**Superset 6.1** needed no change to connect, browse, preview, chart at 14 time grains, filter and cancel, all driven
through its REST API. Choosing the schema `information_schema` failed until `search_path` accepted it and `pg_class` listed its
views; that fix was checked with SQLAlchemy's inspector and the recorded statements, not with Superset itself. Superset's cost estimate is empty.
