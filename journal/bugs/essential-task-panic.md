# A panic in a background task left the coordinator running without it

- **Found by** reading the code (a model). No input is known to cause such a panic.
- **Cause.** Tokio ends only the task. Heartbeats, claims, the history or collection would have stopped, while the process still accepted statements.
- **Fix.** Those four tasks end the process with status 1 (`spawn_essential_task`).
- **Test.** `crates/coordinator/tests/essential_task.rs`, which covers the function and not its callers.
