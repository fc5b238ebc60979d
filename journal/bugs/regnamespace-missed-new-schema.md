# `regnamespace` missed another coordinator's new schema

- **Found by** the store tester (a model).
- **Symptom.** The cast gave 3F000 until the next periodic read of the catalog.
- **Cause.** Binding checked the name against the cached catalog.
- **Fix.** A query that names that type reads the catalog first.
- **Tests.** `test_cast_finds_a_schema_of_another_coordinator` in `tests/store/test_concurrent_definitions.py`.
