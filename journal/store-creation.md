# Creating a store, and starting on one

**Problem.** A first start before the store's mount created an empty store, whose commits the mount then hid (M1). `/etc/fstab`, a record of earlier mounts and a list of the store's
own names each narrowed the case, but a bare mount point and a new directory look the same.

**Decision.** Only `plimsoll init` creates a store in a directory, and `plimsoll cluster` under its own state directory. That removed the special mount rules for new stores. The
mount record stays, for tables, exports and a stale store below a mount point. A bucket has no such ambiguity, so a coordinator still creates a store there.

**Outages at the start.** A coordinator exited if one request failed, although a running one outlasts any outage. A time limit would still exit in a long outage, and would make wrong
credentials take that long to report. So refusals of the first read and write of `format` end the start, by their status or error number, and all else is retried.

**tmpfs (N1).** A store there is refused unless `--allow-memory-store` is given. `plimsoll cluster --state-dir /tmp/...` only warns: its workers have no cgroups of their own, so
refusing would break a documented use and protect nothing.
