# Options from three sources, and the local cluster

## Problem

Options are declared in six crates, and each must also come from a `PLIMSOLL_*` variable and a TOML file.
`plimsoll cluster` must accept every worker option, and no worker may outlive it.

## Options for the sources

None of these differs in speed; they were compared by how often an option is written down.

| Option | Why not, or why |
|---|---|
| `env = "..."` on each field, and a serde struct for the file | Each option is written three times, and a forgotten one fails silently |
| A layering crate such as figment | Needs a second, all-optional copy of each struct, and its errors do not name the flag |
| Rewrite clap's `Command` before parsing (chosen) | One function gives each long option its variable, and turns each key of the file into a default. clap's own precedence and validation then apply |

The cost: clap does not count a default as present, so a `requires` between two options is not checked when both come
from the file, and fails when the required one alone does.

A file with a section for each command was dropped. The worker binary does not link the coordinator's options, so it
could not tell a misspelt key from another command's. One flat file a command lets every unknown key be an error.

Of 24 generated variants of a sample file (byte order marks, line endings, spacing and so on), 18 gave the same result.
Four were refused with a message: bare carriage returns, a Markdown fence, a non-breaking space and an empty value.
Two had lost a key on purpose, and used its default.

## The local cluster

The coordinator runs inside the `cluster` process, so it can bind port 0 and hand the address to its workers; picking a
free port first would race with other clusters. Workers get `PR_SET_PDEATHSIG`. A pipe that the worker watches for
end-of-file was the alternative, but a stopped or hung worker never reads it; the test kills the cluster while one
worker is stopped. The signal is tied to the parent *thread*, so workers are spawned from the main thread only.
