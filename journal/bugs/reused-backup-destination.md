# The backup procedure omitted three steps

**Found by** a tester (a model), from the docs. They were not reproduced, and only the procedure has changed.

- An incremental copy keeps exports that the store no longer has. Exports are not in the catalog, so an external table over them reads those too.
- A destination on which a coordinator has run has a `probe`, so a later copy there is not recognized as a backup.
- A worker keeps its store's URL until it restarts.
