# `options` overrode the start-up parameters

- **Found by** the clients tester (a model).
- **Symptom.** With `PGDATESTYLE='ISO, DMY'` and `options=-c DateStyle=ISO,MDY`, `03/04/2024` was 4 March, and in PostgreSQL 3 April.
- **Cause.** The order of the two loops in `build_settings`.
- **Fix.** `options` is applied first.
- **Tests.** `test_startup_parameters_override_options`.
