# Privileges, and the audit log

An evaluation as a data team found that every reader could read a table of salaries, that a writer could read another's export through an
external table, and that neither logins nor promotions were recorded.

## What existing users may do

The released docs promise that a `reader` queries every table, future ones too. The options were weighed, not measured:

| Option | Outcome |
|---|---|
| A reader is like `pg_read_all_data` | Restricting one table would mean demoting every user first |
| New tables are granted to `PUBLIC` | No role could start without access |
| Built-in groups with ordinary default grants | Chosen. An object without a list has the defaults, so no migration is needed |

That alone fails open twice. PostgreSQL's idiom `REVOKE ALL FROM PUBLIC` would leave all readers their access, so it covers the built-in groups too. And a copy, view
or export of a restricted table would go to all readers, so the resolver notes a restricted read and the new object omits that grant.
A plain `CREATE USER` still makes a reader, because released programs depend on it. That is the least safe default that remains.

The lists are apart from the definitions. In a `Relation`, a `GRANT` would conflict with writes, and `REPEATABLE READ` would keep revoked privileges.

## Routes that the first design left open

All were found by reading the code, and have tests in `tests/access/test_restricted_rows.py`.

- `COPY TO` can write a Delta log that names a restricted table's file. The check of such locations was cached with the log, and now runs for each statement.
- `DROP USER` gave views to `admin`, whose rights they would then have.
- A `REPEATABLE READ` snapshot keeps a dropped table, whose list is gone, so it had the defaults.
- A transaction that altered its own user hid a later revocation behind its uncommitted entry.

## Routes that an independent test found

About 160 statements found two routes, and reading the code found the others.

| Route | Fix | Rejected |
|---|---|---|
| A writer exports a Delta log into another role's external table, or under `--data` | Such a log may name only unrestricted files | Refusing exports named like a log, which needs a list for each format |
| An export of restricted rows becomes a table of `--data` | It is refused | Restricting that table, which would lock out the readers of an existing one |
| Rows inserted into a temporary table are copied or exported for all readers | It counts like a saved result | Tracking the origin of each insert |
| A link below a table | It is checked for each statement | A check inside the listing, which statements of different roles share |
| A cast below a view's join quotes an excluded row | The view is a security barrier (`OFFSET 0`), and the message is replaced | Replacing the message alone: success or failure still tells one bit |
| A user's second query shares a pass with its query of a barrier view. The group's estimated memory was 9.4 KiB for `amount >= 7001` and 9.2 KiB for `>= 7002`, which reveals a hidden maximum | A query with a barrier runs alone | Hiding the figures of every member, which takes `EXPLAIN ANALYZE` from unrelated users |

Of 45 spellings of a password, 7 reached the audit log, such as `ALTER USER ... SET PASSWORD =`. In 336 requests to a store of edab888, one right differed
after the upgrade: a writer who was made a reader can drop what it owns, as in PostgreSQL. This was left.

## Differences that the random comparison found

- PostgreSQL refuses a `REVOKE` by a role that has only `DELETE`, `TRUNCATE` or `TRIGGER`, because it also revokes on columns.
- `is_grantable` is `YES` for every member of the owner.
- In a statement with both a denied and a missing relation, PostgreSQL reports the missing one. Plimsoll may report the denial. This was left.

## The audit log

Saving each record before the reply would add a request to the store to every short query. So records are queued and saved each second, and a killed coordinator
loses that second. A change of rights is rare, and is saved before it runs; a second record with its id gives the outcome.

The history's objects could not serve: they omit what the coordinator answers alone, and carry plans. Compressed JSON lines took 16 bytes a record for 10,600 repeated statements.
`SET`, which does nothing but its record and the checks of its role, took 0.11 to 0.13 ms of the coordinator's CPU, against 0.02 to 0.03 ms before.
A short query took 9.3 ms against 5.9 to 7.4 ms. The machine was busy, and the new build had `opt-level = 1` and other changes, so these are upper bounds. In a profile of that query, the functions
of privileges, limits and the log had 0.2% of the samples, without their callees.

A setting for the period to read would have made `count(*)` silently wrong. The bounds are taken from the `WHERE` clause instead.

## Limits

`max_running_queries` waits in the session and not in the scheduler, whose queue knows one user for each query, while a query can be in several groups.
A group has no CPU share, because the scheduler's shares were being rewritten.
