# ACCESS-1: SELECT on a view revealed what the view excludes

**Found by** independent tests of access control and of the known issues, run by a model.

**Symptom.** A reader got a hidden column through an enclosing alias, values from the text of an error, and a salary from 20
queries that either failed or did not. `EXPLAIN ANALYZE` counted excluded rows. A view also read `information_schema` with the
grants of its reader (ACCESS-9).

**Cause.** A view was expanded into the reader's scope, and the reader's conditions moved below those of the view. Only some
error codes were redacted.

**Fix.** A view is bound in its own scope. If it reads a table that its reader may not, a `Relation.Barrier` keeps the reader's
expressions above it, every error of evaluation is redacted, and `EXPLAIN` is refused. A copy of each condition passes the barrier,
and `FilterHints` drops it unless its types prove that it cannot fail. A scan of a system table has the view's definer.

**Rejected.** No condition below the barrier: each query of such a reader would scan all partitions.

**Test.** `RestrictedViewTest`. `AccessControlTest.errorQuotesNoRowThatAViewExcludes` expected the reader's expression to fail for
an excluded row; it now uses one of the view itself.

**Cost.** For such readers, conditions with functions or conversions skip no data, and joins are not reordered across the view.

**Remains.** Durations, the order of unsorted rows, and failures of the view's own expressions can depend on excluded rows.
