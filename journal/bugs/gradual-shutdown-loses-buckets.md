# Workers that stopped one after another did not get their buckets back

- **Found by** the scale tester (a model).
- **Symptom.** After 100 workers had stopped a second apart and returned, 70% of the partition cache was filled again.
- **Cause.** Each node remembered also the buckets that it had inherited from earlier ones. Past the map's limit, the first nodes to leave were forgotten, which were the real owners.
- **Fix.** The longest lists first lose their latest buckets, down to twice the length of the oldest list.
- **Cost.** None. The map's format and limit are unchanged.
- **Tests.** `a_gradual_shutdown_moves_nothing` in `crates/protocol/tests/bucket_map.rs`.
