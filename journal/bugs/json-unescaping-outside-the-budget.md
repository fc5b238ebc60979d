# Unescaping a JSON string copied it outside the budget

- **Found by** an earlier reading of the code (a model).
- **Symptom.** `->>` held two unreserved copies of a string or a member's name that has an escape sequence.
- **Cause.** The parser decoded it into its own buffer, which was then copied.
- **Fix.** The content is compared or written piece by piece. Only the names of a `jsonb` object are copied, and those were already reserved.
- **Test.** `json_strings_are_unescaped_without_a_copy` in `crates/expr/tests/limits.rs`.
