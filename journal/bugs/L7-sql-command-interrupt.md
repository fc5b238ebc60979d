# L7: `plimsoll sql` ignored Ctrl-C

- **Found by** the clients tester (a model).
- **Symptom.** A script of short statements ran to its end after Ctrl-C, with status 0.
- **Cause.** Each statement had its own signal listener, which only sent one cancel request.
- **Fix.** One listener covers the script and remembers the signal. The script stops after the running statement, and the cancel request is
  repeated until that ends, since it can overtake its statement.
- **Test.** `test_script_stops_at_ctrl_c` in `tests/clients/test_sql_command.py`.
