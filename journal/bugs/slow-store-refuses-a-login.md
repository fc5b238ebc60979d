# A slow store refused a new user, and accepted an old password

- **Found by** CI on a loaded machine: `test_token_is_valid_on_another_coordinator_and_after_a_restart[ada]` got 28000. The twins were found by its fixer (a model).
- **Symptom.** If a coordinator needed over 1 s to read another's commit, it refused a new user's token with 28000 and a new password with 28P01, accepted the old password, and gave a stale `current_schema()`.
  A dropped user could also run one more statement on the newest catalog.
- **Cause.** The read of the catalog was abandoned after 1 s, its errors were ignored, and the cached catalog then counted as current. A read that finds a new version also syncs a directory store, which is slow under load.
  A statement checked its user before it read the catalog.
- **Other causes** of that failure were ruled out by reading. A coordinator reads the whole log before it serves, its cached catalog never goes back, the key depends only on the secret, and the harness reserves its ports.
- **Fix.** The wait is 4 s, or 20 s for a token that matches no cached user, less the time for which the store has been silent, and at least 1 s. A refusal by a stale catalog is 57P03, for every name.
  A statement checks its user again after it reads the catalog.
- **Rejected.** SCRAM sends the salt before the password is checked, so it cannot repeat the check after a longer wait. A longer wait for unknown names only would reveal which users exist.
- **Cost.** A login can take 4 s instead of 1 s at the start of an outage, or for as long as only the catalog's reads hang. A wrong password gets 57P03 during an outage. A running statement that is planned again fails if its user was revoked.
- **Limit.** A store that is slower than that counts as down: a revoked user can log in, and read `system.*`.
- **Tests.** `tests/clients/test_stale_catalog.py`.
- **Two finds of its tester** (a model), both fixed. The wait preceded the server's first byte, so `pg_isready` reported no response; it now follows the client's first message.
  A whole saved result and an export checked only the cached user, so a dropped or demoted administrator could read or write one while the catalog's reads were delayed. With passwords they now read the catalog first, which costs one request, and fails them with 58030 while only the catalog is unreadable.
  Their tests in that module failed without the fixes.
