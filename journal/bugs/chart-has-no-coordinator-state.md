# The chart's coordinators had no state directory

- **Found by** the operator tester (a model).
- **Symptom.** They never kept the record of the store's newest version, so they could not notice its loss.
- **Cause.** The image's `STATE_DIRECTORY` was on the read-only root, and only workers had a volume there.
- **Fix.** Each coordinator has a persistent volume.
- **Cost.** An existing StatefulSet must be deleted with `--cascade=orphan` before the upgrade.
- **Test.** `test_image_answers_a_query_with_the_arguments_of_the_chart` in `tests/operations/test_deployment.py`.
