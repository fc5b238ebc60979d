# V31: a flipped bit in a control message changed the answer

**Found by** the exchange tester (a model). Without TLS, one flipped bit in a plan's literal gave another count, with no error.

**Cause.** Control messages were framed by length only.

**Fix.** Every message ends in a CRC-32C. A mismatch closes the connection, which restarts its queries. Frames have at most 8 KiB, so a damaged
length ends in a mismatch or in the lease's expiry. **Cost:** 4 bytes a message, and protocol version 4.

**Test.** `crates/link/tests/channel.rs`, `tests/faults/test_control_link.py::test_flipped_bit_in_a_plan_causes_a_retry`.
