# False errors in `numeric`

**Found by** the tester of the `numeric` fixes (a model), once each.

| Statement | Cause | Fix |
|---|---|---|
| `random()::numeric < 0.5` failed on a million rows | The cast refuses to drop a digit, and a float below 10^-6 has over 20 decimals | A comparison reads the exact digits. They are truncated to the type's scale, and the last digit is made nonzero if any was dropped. That keeps the order against every value of a smaller scale, and the operand remains a possible join key |
| `least(power(p, 0.5), 'Infinity')::int` | The quoted literal became an exact operand, which cannot be infinite | A literal that is no decimal number leaves the call a float |
| `round(r * r * 100000000, 2)` of a `numeric(18,16)` | The products have scale 32, which leaves 6 digits before the point. They are exact, so they had no wide form | Each result of 38 digits with a scale over 20 has a wide form |

**Left.** As a column, such a product still fails with 22003 once it exceeds its type, and so does a float's cast that has over 20 decimals. A smaller scale
would silently round values that are exact today. Both messages say how to round.

**Test.** `tests/sql/test_numeric.py::test_query`.
