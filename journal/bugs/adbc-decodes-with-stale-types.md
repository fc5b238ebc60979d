# ADBC decoded a replaced relation with its old types

- **Found by** the clients tester (a model).
- **Symptom.** If a `bigint` became a `double precision` between the description of a query and its execution, the rows had the bits of the one as the other.
- **Cause.** ADBC's PostgreSQL driver describes a query, and then runs a binary `COPY` of it, which has no description.
- **Fix.** A binary `COPY` that replaces the unnamed statement of its own query fails with 0A000 if the columns differ from those described.
- **Tests.** `test_binary_copy_has_the_types_with_which_its_query_was_described` in `tests/clients/test_postgres_messages.py`.
