# LOSS-20: the Java client changed option values

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `cinder load -o "where=city='Köln'"` loaded no row, and exited 0.

**Cause.** The JDK's HTTP client writes headers in ASCII, and trims them.

**Fix.** The client URL-encodes such a value, and names its header in the query parameter `encoded_header`. A marker in a header
was rejected, because a node of 0.2.0 would ignore it; that release refuses an unknown query parameter.

**Test.** `LoadAndSqlCommandTest.optionValuesReachTheNodeUnchanged`.

**Cost.** One new query parameter. Such a push needs an upgraded node.
