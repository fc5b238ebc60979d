# Which match a regular expression selects

The `regex` crate takes the first match in backtracking order, and its classes were set to ASCII. PostgreSQL takes the
longest or shortest match, and its classes know Unicode. `substring('ab' FROM 'a|ab')` was `a`, and
`regexp_replace('Zürich', '\W', '', 'g')` dropped the `ü`. The probes of `sql_fuzz.postgres` showed it in about 230 calls.

| Option | Outcome |
|---|---|
| Refuse alternations and non-greedy quantifiers outside `~` | Not built: it refuses common patterns. |
| Find PostgreSQL's extent, and take the groups in backtracking order | Not built: `(a\|ab)(b?)` has the same extent and other groups. |
| Divide the match among the subexpressions, with an automaton for each | Chosen. 8,999 of 9,000 random patterns agree, and one exceeds the memory limit. |
| Compile `\w` for all of Unicode | Not built: a few of them would exceed the 128 KiB of a program. |
| Compile `\w` for the blocks of 2,048 code points in which the text has letters | Chosen. ASCII text keeps its program. |

A pattern with no alternation, which repeats only single characters and with one preference, keeps the single search: of
two ways to match it, the later of each pair of boundaries is also a way, so the first in backtracking order is the longest.

Seconds for 1 million URLs on 2 workers of 2 threads, best of 3, on a loaded machine:

| Call | Before | After |
|---|---|---|
| `regexp_replace(t, '\d+', 'x')` | 0.27 | 0.25 |
| `regexp_substr(t, 'TRACK\|example')` | 0.17 | 0.18 |
| `regexp_replace(t, '^https?://(?:www\.)?([^/]+)/.*$', '\1')` | 1.10 | 0.79 |
| `t ~ '\d{3}/'` | 0.24 | 0.37 |

The last row was as slow in two more runs, and its cause is not known: `~` does not divide matches. Allowing a full DFA did not change it.
