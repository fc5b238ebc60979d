# A table of the store hid a later directory of `--data`

- **Found by** the access tester (a model), by reading the code.
- **Symptom.** A query of a name that a new directory also had returned the stored table's rows, with no sign of the other.
- **Cause.** `--data` was read only for a name that the catalog lacks, because its mount may hang.
- **Fix.** A query fails with 42P07, as for a directory and a file of one name. The look-up is skipped if it fails or takes a second, and then for 10 s, so an outage of `--data` still stops no stored table.
  Views keep their relation, and `ALTER TABLE ... RENAME` and `DROP` work. A writer's export cannot take the name of another's relation.
- **Cost.** A query of a relation in `public` lists the top level of `--data`, which on S3 is two requests.
- **Test.** `test_later_directory_makes_the_name_of_a_stored_table_ambiguous` in `tests/tables/test_directory_ambiguity.py`.
