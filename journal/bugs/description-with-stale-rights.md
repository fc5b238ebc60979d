# A dropped user could describe tables and results

- **Found by** the access tester (a model).
- **Symptom.** `Parse` and `Describe` in a dropped administrator's session returned the columns of new tables and of other users' results. A demoted one could describe those results too.
- **Cause.** Only execution refreshed the identity.
- **Fix.** Descriptions and the inference of parameter types check it, and a saved result is opened with the current role.
- **Tests.** `test_description_needs_the_current_rights` in `tests/clients/test_private_data.py`.
