# PROMISE-46: a query failed if a node's readiness changed during a sort

**Found by** an independent test of histories, run by a model.

**Symptom.** Once, just after a restart, a join got `INTERNAL_ERROR: Comparison method violates its general contract!`.

**Cause.** A scan sorted its tablets by the readiness of their nodes, which each comparison derived from the clock anew.

**Fix.** `ScanTablet.sortByReadiness` reads it once for each node.

**Test.** `ScanTabletTest`.

**Cost.** None.
