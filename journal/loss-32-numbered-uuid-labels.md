# LOSS-32: batches under `X_UUID_1` and `X_UUID_2` counted as one

**Found by** independent tests of the known issues and of the clients, run by a model.

**Symptom.** Two equal batches both got `Success`, and one was stored. Such a label had the state `UNKNOWN` after its commit,
and loaded again on the native endpoint.

**Cause.** Every client's `_n` was taken for the retry suffix of the Doris Flink connector's batch mode.

**Fix.** Only a request with that connector's `User-Agent` and whole label form, with the subtask number and the name of the
target table, loses its suffix. Both come from the bytecode of release 25.0.0. Other requests keep their labels. They are
refused if the label without the suffix has been used, because they could then be either a retry or a batch.

**Rejected.** An opt-in header: unmodified connectors would fail, or load twice. `Expect` and chunking as further signs:
buffering proxies remove them, and the connector's retries would then load twice.

**Second find.** An independent test of upgrades, run by a model, sent overlapping attempts to nodes of both releases, which
committed under different labels. At feature level 2, every node therefore still removes the suffix for every client.

**Third find.** In an independent test of connectors, run by a model, a label of 128 characters loaded, but its retry was too long.
The length now applies to the label without the suffix.

**Test.** `PushRequestTest.loadsEachNumberedBatchOfAnotherClientUnderItsOwnLabel` and `acceptsRetrySuffixAfterLabelOfMaximumLength`.

**Cost.** One more label lookup for such a label.

**Remains.** Take a connector whose first attempt never arrived, and whose retry `_1` committed without a response. Its `_2`
must get `Success` and load nothing. A program with the same library and the label `P_0_TABLE_UUID_n` sends the same bytes for
two equal batches, so no server can tell them apart. Behind a proxy that replaces `User-Agent`, that run loads twice
(`remainders.py replaced_user_agent`).
