# PROMISE-39: a query that fits on another node gets a permanent error

**Found by** a review of the manual against the promises, run by a model.

**Symptom.** A query that two nodes answer gets `LIMIT_EXCEEDED` from the third, which has the table's only replica. That code
promises that the request could never fit.

**Cause.** A query and its scans on one node have always had one share of a third of the heap. Since PROMISE-32, filling it is a
permanent error, although the sum depends on which node receives the query and which replicas answer.

**Open.** `OVERLOADED`, as in 0.2.0, is PROMISE-32: a client retries forever a query that fits nowhere. Telling the two apart takes
a run on every node.

**Test.** `known_queries.py own_scan_memory`, an expected failure.
