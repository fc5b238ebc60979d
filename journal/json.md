# JSON values

## Problem

Analysts' tables hold JSON in text columns, and `jsonb` must group, join and sort as in PostgreSQL, where `1.0` equals `1.00`.

## Representation

A `jsonb` is an order-preserving key followed by its normalized text. The operators already compare a tagged value by a prefix, so they needed
no change, and every function reads text for both types. It doubles the size. The alternatives were judged by reading, and not built:

| Alternative | Why not |
|---|---|
| Only text, with keys that the planner adds | Every sort, window and array would need a case, and a forgotten one is a silently wrong order |
| A binary tree with offsets | A second implementation of each function. The data arrives as text, so the conversion dominates anyway |

Tables store the text, and a cast above the scan restores the type. The extraction kernels skip such a cast, since they validate as they search.

## Extraction times

Time over DuckDB's, for 4 million documents of about 90 bytes on two threads, each the best of three. The machine had a load of 70 to 160 on 32 cores,
and DuckDB's own times varied threefold, so these are rough.

| Query | jiter | Own scanner |
|---|---|---|
| `j::jsonb ->> 'carrier'` | 2.0 to 3.2 | 1.1 |
| `j::json #>> '{dims,l}'` | 3.1 to 3.3 | 1.0 |
| `j::jsonb @> '{"insured":true}'` | 3.5 | 2.4 |
| `j::jsonb -> 'dims' ->> 'l'` | 5.9 to 6.1 | 3.6 |

Most of jiter's time went to one call for each short string. It still decodes escapes.

Two extractions from one `j::jsonb` took 17.6 times DuckDB's time: the planner shared the cast, which the kernels could then not skip. Such casts are
no longer shared, which with the new scanner gives 1.2.

Untried: joining a chain of `->` into one path, which would spare the `jsonb` in between; and parsing a constant pattern of `@>` once.

## PostgreSQL's rules that the comparison found

- A `jsonb` scalar is its own element 0 and -1.
- With repeated names, a path in a `json` finds the last complete match, and not the match inside the last member.
- `' 1'::json #>> '{}'` differed by its leading space. That was left.
