# A worker stays excluded after its hung mount is replaced

- **Found by** the store tester (a model).
- **Symptom.** After `umount --lazy` and a new mount, the worker gets no queries until it restarts.
- **Cause.** An access to the detached mount may never end, and counts as a stall for as long as it lasts.
- **Not fixed.** It keeps its thread and up to 256 KiB. Admitting further writes in its place would leak those under a hard cap, up to 4 MiB for each remount. A fix would
  charge the leak to the pool, and end the stall once the store's line in the mount table has changed.
- **Fixed later** by [threads for each mount](../resource-health.md), and tested in `tests/faults/test_hung_worker_mounts.py`.
