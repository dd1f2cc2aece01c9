# WRONG-40: a change event that matched no column loaded as a row of NULLs

**Found by** an independent test of the connectors, run by a model.

**Symptom.** With `jsonpaths` for flat rows, `{"__op": "c", "after": {...}}` loaded as NULLs. Release 0.2.0 rejected it.

**Cause.** The fix of WRONG-23 added a path for the delete flag, and the tokenizer counted its match as a column's. Without
`jsonpaths`, 0.2.0 made the same mistake for `"__op": 0`.

**Fix.** `JsonTokenizer` requires a match other than a flag.

**Test.** `JsonKeySpellingTest.rejectsObjectOfWhichOnlyTheDeleteFlagMatches`.

**Cost.** None.
