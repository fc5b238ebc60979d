# `--tls-ca` accepted a certificate for client authentication only

- **Found by** the clients tester (a model).
- **Symptom.** `plimsoll sql` connected to a server whose self-signed certificate had only the purpose `clientAuth`.
- **Cause.** webpki refuses a CA's certificate as a server's before it checks the purpose. The exception for `openssl req -x509` then checked only the name.
- **Fix.** It checks the extended key usage too.
- **A first attempt** parsed the whole certificate with `x509-cert`, which refuses long serial numbers and identifiers. The tester of the fix (a model) found that.
- **Test.** `test_shell_checks_the_purpose_of_a_self_signed_certificate` in `tests/clients/test_certificates.py`. It fails on 6c920124.
