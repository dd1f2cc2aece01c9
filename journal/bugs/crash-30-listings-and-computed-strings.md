# CRASH-30: listings and computed strings were outside the memory budget

**Found by** an independent review of the promises and an independent stress test, run by models.

**Symptom.** The changelog said that all work shares one budget, but the manual excluded listings and computed strings. Four
concurrent `SHOW TABLETS ... LIMIT 1` of 640,000 tablets ended a node.

**Cause.** A listing computed all its rows before it filtered them, and was charged only for a cursor. Each worker of a load, and
each thread that folded a constant, could compute strings of 1/16 of the heap without a charge.

**Fix.** Listings are filtered as a stream, and `ListingMemory` charges what they hold, for tablets before their sizes are
fetched. Small listings have a reserve, which answers the objection in [CRASH-15](crash-15-catalog-copies-and-listings.md). A
load's strings are charged with its task's segments; a refusal halves the slice, and rejects no row. Planning leaves a call
that computes over 1 MiB to execution.

**Tests.** `TokenBudgetTest.limitsListingsAndKeepsAReserveFromCursors`, `ListingMemoryTest`,
`RepeatedStringsTest.chargesComputedStringsAndRejectsNoRowIfTheyAreRefused` and the bursts of `DataShapeStressTest`. The first
replaces a test that required an idle node to accept a listing of any size.

**Cost.** A listing can get `OVERLOADED`, or `LIMIT_EXCEEDED` above a fifth of the heap. The reserve halves the guarantee of
prepared statements.

**Remains.** Other listings than those of tablets and partitions are charged just after their elements have been read.
