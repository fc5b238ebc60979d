# A shared scan's storage error showed another member's file name

**Found by** the record tester (a model), as a lead. The error's text went into every member's `retry_reason`.

**Fix.** If a stage of several members fails with a storage error, they get a fixed text, and the coordinator logs the original. A query
runs alone after two such errors, so an error that ends it is its own.

**Test.** `simulation/sharing.rs`: `no_member_sees_the_text_of_a_shared_storage_error`.
