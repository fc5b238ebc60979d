# A certificate without its key let passwords through in plaintext

- **Found by** the operator tester (a model).
- **Symptom.** With `tls-certificate` and no `tls-key` in the TOML file, HTTP and Flight SQL on 0.0.0.0 accepted passwords without TLS. A pair from two sources was refused.
- **Cause.** The file's values become clap's defaults, which neither trigger nor satisfy `requires`.
- **Fix.** No option uses clap's relations. `check_required_options` tests the parsed values. The twins were `--iceberg-properties-file`, and `--format parquet` without `--output`.
- **Tests.** The last three of `tests/operations/test_options.py`.
