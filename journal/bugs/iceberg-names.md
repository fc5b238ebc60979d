# A name meant a table of the store instead of the Iceberg catalog's

**Found by** the access and lake testers (models).

**Symptom.** With `search_path = sales, public`, `DROP TABLE orders` dropped `public.orders` if the coordinator had not listed the namespace `sales`. A nested namespace in
`search_path` was skipped, `LIKE` copied the other table, and a proxy's 404 made a query read it. A writer could create a schema over a nested namespace, or over any during an outage.

**Cause.** Names were resolved by a cached list of top-level namespaces, which only queries refreshed. Any 404 counted as an absence, and `CREATE SCHEMA` ignored a failed listing.

**Fix.** `Namespace::resolve_name` is the one search for all statements. It asks the catalog for each name in `search_path` that is no schema of the store, until the name is found.
A 404 is an absence only if the parent's listing succeeds and lacks the name. `CREATE SCHEMA` asks too, and fails if it gets no answer.

**Cost.** Such a search costs one request for each namespace that it passes, and two or more for one that does not exist, which includes `"$user"`.

**A regression,** found by the tester of the fix (a model). During an outage, or if the catalog denied listing its namespaces, `CREATE SCHEMA` and every search that passed an unknown name failed, as under
`search_path = "$user", public`. They worked in 0.5.0.
A denied listing now works. A listing also made the coordinator forget a namespace that it omits but that statements had read, and a search skipped one whose requests were all denied; both are fixed.

**A failed attempt** for outages listed the namespaces every 5 s, and skipped a name that the last listing lacked. The tester of that fix (a model) made `DROP TABLE` drop another table with a slow catalog. Once that
was fixed, a namespace that was created during the outage still did it. A coordinator cannot tell that from an absent one, so the attempt was undone with its test, and the outage fails those statements. That is the cost of the fix.

**Later finds.** Their tests failed without the fixes.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| The server fixer (a model) | During an outage, `search_path = public, later` failed a query of a table of `public` | Every query asked for each unknown name of the path, for `current_schemas` | It asks only up to the current schema, unless it calls that function |
| The operator tester (a model) | A catalog that took over 3 s to list its namespaces had none in `pg_namespace`, without a warning | The timeout dropped the request | It continues for later statements, and this one gets a warning |
| The same | A name with `%`, `#` or `?` was 42P01 | Names were not escaped in URLs, so those were not requested | They are escaped |

**Tests.** `tests/lake/test_rest_catalog.py`: `test_every_statement_finds_a_namespace_that_was_never_listed`, `test_no_failed_request_changes_what_a_name_means`, and those of nested namespaces, `LIKE`, `CREATE SCHEMA`, outages, and denied and slow listings.

**A regression of the shorter search,** found by its tester (a model). A view with `current_schemas`, and a cast to `regnamespace`, missed a namespace that followed the current schema. Both now ask for the whole path:
`test_later_namespace_of_search_path_is_known_to_its_first_statement`.
