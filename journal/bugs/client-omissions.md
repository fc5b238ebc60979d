# Three omissions of the client interfaces

The tester of the web page (a model) found the first, and the clients tester (a model) the others. Each test fails on 3497725.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A statement with a syntax error was not in `system.queries` | A statement got its id only after parsing | It is recorded, unless it has the word `user`, `role` or `password`: a mistyped `CREATE USER` would put a password in the history | `test_syntax_error_is_recorded_unless_it_may_contain_a_password` |
| A dictionary-encoded Flight SQL parameter, such as a pandas category, failed with 22023 | `flight_data_to_batches` decodes no dictionary batch | `FlightRecordBatchStream`. The refusal of compression covers dictionaries too | `test_dictionary_parameter` |
| `COPY TO STDOUT` in `plimsoll sql` ran, and then failed with "unexpected message from server" | The command does not speak the copy protocol | It is refused before it runs, and the message names `--format csv` | `test_copy_to_stdout_names_the_alternative` |
