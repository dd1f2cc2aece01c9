# WRONG-17, CRASH-6 and CRASH-17: REGEXP matched wrongly, looped, or exhausted the heap

**Found by** an independent test of library assumptions, run by a model.

**Symptom.** `'yes' REGEXP '^(Y|[Yy]es)$'` was false, also in a `DELETE`. `(?i)[a-zÀ-ỹ]` never returned. A query with 80
patterns of 1,000 groups ended every node.

**Cause.** Three defects of RE2/J 1.8, its newest release: it compares literals without their folding flag when it factors
alternatives, its case folding loops for U+1C80 to U+1C88, and each matcher state holds all groups.

**Fix.** `RegexpRewriter` writes an equivalent pattern that has none of the triggers, and a compiled pattern is charged to
the memory of its request. The planner rewrites a constant pattern, so replicas of any release match it correctly. Other
patterns use `regexp_like#2` and `regexp_replace#2`, which replicas and stored deletes get from feature level 3. The original
names keep their wrong matches for stored deletes, but no longer loop.

**Rejected.** The JDK's matcher backtracks exponentially. A matcher of our own would leave RE2/J in use for stored deletes.

**Test.** `RegexpTest`, and `RegexpRewriterTest`, which compares random patterns with the JDK and with unchanged RE2/J.

**Cost.** Alternatives lose their common prefixes if the pattern has a class or a `(?` group. Before level 3, a pattern
that is no constant is matched on the node that received the query, and a `DELETE` with one is refused.

**Remains.** A `DELETE` that 0.2.0 stored keeps removing the same wrong rows.
