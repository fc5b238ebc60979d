# The image's coordinator did not start on a volume

- **Found by** the tester of the store and lake fixes (a model), with the image's user and environment. It was a regression of the fix for the record of mounts.
- **Cause.** A failed write of that record had become fatal, and the image had neither `HOME` nor `STATE_DIRECTORY`.
- **Fix.** The image sets `STATE_DIRECTORY=/var/lib/plimsoll`.
- **Tests.** `test_image_answers_a_query_with_the_arguments_of_the_chart` checks the variable. No test runs the image on a volume.
