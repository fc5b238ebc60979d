# Committing an export on S3

**Problem.** `COPY` must create its file atomically and never replace one. It uploaded to a hidden key, and then called
`copy_if_not_exists`, which is a single `UploadPartCopy` of the whole file. That request has the 10 s read timeout of any other,
and S3 limits it to 5 GiB.

**Reproduction.** MinIO on one core, stopped for 90 ms of every 100, and a CSV file of 678 MB.

| Option | Outcome |
|---|---|
| Hidden key and server-side copy | Failed after 64 s: the copy timed out twice, with SQLSTATE 40003 and no file |
| A longer timeout for the copy | Not built: it keeps the 5 GiB limit, and writes every byte twice |
| Upload to the final key, and complete with `If-None-Match` (chosen) | 32 s |

`object_store` 0.14 sends that header only in its copy, so an HTTP connector adds it to the completion. A repeated completion can
be refused because of the first one's own object, so the object carries a random token, which is read back after any error.

A second limit showed behind a slow proxy: the read timeout also runs while a request's body is sent, so an 8 MiB part needed
0.8 MB/s. Parts and the completion now have 30 s. Neither change was run against Amazon's S3.
