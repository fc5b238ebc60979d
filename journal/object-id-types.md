# `regclass`, `regtype` and `regnamespace` are types

## Problem

The session guessed from the syntax tree which expressions held an id, with a name resolver of its own. It missed `unnest`, outer
columns and the merged columns of a `FULL JOIN`, which showed numbers. It took every column for an id, so a text column could not be cast.

## Options

1. Extend that resolver. Rejected: it runs before any table is opened, so it cannot know a table's columns or their types.
2. Kernels with the catalog as a literal. Not built: 10,000 names would take about a third of the plan's limit for each call.
3. `SqlType::Id`, with an Arrow type of its own in the logical plan and `bigint` on workers. The planner adds a catalog subquery wherever such a
   value becomes text, or text becomes one. Chosen.

The operand of a conversion stays outside its subquery until binding, so that it can be a grouping key or an aggregate.
A view's or a table's column of such a type is stored as its text.
