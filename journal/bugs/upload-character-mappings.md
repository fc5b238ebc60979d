# `COPY FROM` decoded some characters otherwise than PostgreSQL

- **Found by** the clients tester (a model).
- **Symptom.** 267 codes of `BIG5`, 21 of `GB18030` and one of `EUC_JP` became other characters. 106 of `EUC_JP`, one of `EUC_KR` and 189 of `UHC` were refused.
- **Cause.** `encoding_rs` follows the web's encoding standard.
- **Fix.** A table overrides those codes. It comes from decoding the codes of each supported encoding with PostgreSQL 15 and with Plimsoll. Seven codes of `BIG5` that PostgreSQL replaces by U+FFFD keep their characters.
- **Cost.** Rows that were loaded earlier keep their characters.
- **Test.** `test_upload_decodes_every_character_as_postgres_does` in `tests/clients/test_uploads.py`.
