# The worker's mapped code

The partition cache, nested values and deletion vectors took it from 34.32 to 35.55 MB, before JSON. The limit is 35.3 MB.

| Option | Result |
|---|---|
| Folding identical functions in the linker | 0.56 MB less. Chosen, for x86-64, whose default linker has the option |
| `opt-level = "s"` for HTTP, TLS framing, XML, pattern parsing and Arrow's casts | Chosen. The only frequent cast, of a `smallint` column in a scan, now has a loop of its own |
| Our own casts instead of Arrow's, which take 2.6 MB | Not built: it is a library's job, and each pair of types could give a wrong answer |
| Packed relocations, 2 MB | They need glibc 2.36 |

The features that Delta's and Iceberg's libraries enable in shared crates cost 0.24 MB.
