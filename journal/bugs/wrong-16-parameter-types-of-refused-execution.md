# WRONG-16: the retry of a refused prepared statement stored wrong values

**Found by.** An independent test of the clients, run by a model.

**Symptom.** After `OVERLOADED`, MariaDB Connector/C's retry stored the DOUBLE 2.5 as 4.6e18, and `'0012345678905'` without its zeros.

**Cause.** The driver sends parameter types once per bind. The node skipped them with the refused packet, or failed for refused
long data before it read them, and then decoded the retry with stale types or with the code 0, DECIMAL.

**Fix.** The prefix that the node keeps of a skipped packet includes the types, and they are read before any other check. A value
whose type was never sent is an error.

**Rejected.** Failing the retry until the client binds again: `OVERLOADED` promises that the same request may succeed.

**Test.** `MysqlClientsTest.retryUsesParameterTypesOfRefusedExecution`.

**Cost.** A refused request briefly holds about 2 bytes per parameter.
