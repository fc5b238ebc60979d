# N1: a store on tmpfs gets workers killed in their cgroups (open)

- **Found by** the tester of the record (a model).
- **Symptom.** With the store in `/dev/shm` and each worker in a cgroup of its cap, one large `CREATE TABLE AS` gets every worker killed in turn. No resident set exceeds the cap.
- **Cause.** The kernel charges a tmpfs page to the process that wrote it, for as long as the file exists, and cannot evict it.
- **Not fixed.** A worker cannot move that charge. Refusing such a store, as spill directories are refused, would stop the clusters of 73f8706 that use one outside cgroups.
- **Fixed** by a refusal ([store-creation.md](../store-creation.md)), which `tests/store/test_store_creation.py` tests.
