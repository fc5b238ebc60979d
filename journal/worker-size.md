# The worker's size

Replicas, steps, codes and lake writes took the worker's mapped bytes to 35.57 MB, over its limit of 35.3.

| Option | Result |
|---|---|
| `opt-level = "s"` for `worker`, `storage` and `link` | 35.36 MB, with some further code. Too little, and its cost in speed was unknown, so it was reverted |
| The linker's `-O2` | No change |
| Packed relative relocations | Not tried. They would save about 2 MB, but need glibc 2.36 |
| **The linker also merges identical read-only data** | 1.87 MB less. Exception tables and constants merge, and so do more functions that refer to them. The named symbols in a sample of the merged ones were equal lookup tables |
