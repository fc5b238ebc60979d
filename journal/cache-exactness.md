# Checking that the partition cache is exact

**Problem.** A stale or doubled piece gives a plausible wrong sum, and a fallback to the cold plan hides a broken cache. Tests of single events miss their combinations.

`cache_fuzz` was written without reading the cache's code. Each step changes tables or workers, and then runs up to four queries at once on two coordinators. Every answer has a sum of random 50-bit ids, so one
wrong row changes it. The test fails unless a quarter of the answers read pieces.

| Planted bug | The three seeds of the test |
|---|---|
| A file's identity is only its URL and size (a stale piece) | All fail |
| Overlapping segments both supply a file (a double read) | All fail. The check of row counts cannot see it, since both segments are whole |
| A column's identity lacks the session's time zone | All fail |

Without them, 3,076 answers of 15 histories had no difference, and 2,474 of those read the cache. Its first run only found a hang of every fill, which the author had found too.

## Under the fault check

Six further clients force the cache, and three insert and upload into a table that is read through it. With 40 faults at a load average of up to 266: 7,564 answers, 978 from the cache, 358 uploads, no violation.

An earlier run reported a spill file of 77 s ago. Its logs were not kept. The probable cause is in the check: it read a descriptor's name and then its time, and the worker can reuse the descriptor for an old piece in between.
A fault had rewritten all of that worker's open spill files 20 s before. The check now pins the file first.
