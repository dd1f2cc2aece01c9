# CRASH-13: a chain of 300 ORs ended the node

**Found by** an independent test of corrections, run by a model.

**Symptom.** A condition with 300 composite keys gave status 500 and 90 MB of log. Four at once exhausted the heap.

**Cause.** The parser built a tree as deep as the chain. Calcite converts it by reflection, and wrapped the
`StackOverflowError` at each level in an exception that quotes the subexpression.

**Fix.** Chains of `AND` and `OR` are balanced trees, so they succeed. The [own planner](../own-planner.md)
wraps no failure. A stack overflow in any phase of planning is `LIMIT_EXCEEDED`. An expression too deep for a
scan request, which replicas refused as `CORRUPT_DATA`, runs on the node that received the query. `Pushdown` and
`JoinDistributor` now ask `Gather.canEvaluate` for every expression that they move.

**Test.** `LongExpressionTest`.

**Cost.** Expressions of more than 400 levels are not computed on the replicas.

**Remains.** The depth at which other nesting is refused depends on the JIT compiler.
