# `plimsoll sql` wrote output that was lost or misread

- **Found by** the clients tester (a model).
- **Symptom.** psql loaded a CSV with the value `\.` only up to it. `--output` replaced a link or a pipe, and made a private file readable. `WITH ... INSERT` and `set_config` failed with `--format json`.
- **Cause.** The value was not quoted. The rename ignored what it replaced. Every `WITH` and `SELECT` got a cursor.
- **Fix.** The value is quoted. A link is resolved, a pipe or a device is written directly, and a file's permissions are kept. Those statements get no cursor. `COPY FROM STDIN` is refused by name.
- **A regression.** The first fix renamed over `canonicalize(path)`. The tester of the fixes (a model) showed that `--output /dev/stdout >> job.log` then replaced the log, and that a link to a new file failed. `find_replaced_path` follows each link itself.
- **Tests.** The seven from `test_copy_from_stdin_names_the_alternative` in `tests/clients/test_sql_command.py`.
