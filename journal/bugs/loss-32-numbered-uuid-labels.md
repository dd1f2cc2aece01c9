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

**Given up: a proxy that replaces `User-Agent`** (`remainders.py replaced_user_agent`). With `L` for `P_0_TABLE_UUID`:

- Run A: the connector's first attempt never arrives, its retry `L_1` commits without a response, and it sends `L_2`. That must
  load nothing.
- Run B: a program with the same load options sends two equal batches as `L_1` and `L_2`. Both must load, which is the symptom above.

Behind that proxy a node receives the same requests in both runs, and it cannot know that a response was lost. It follows run B,
because distinct labels are promised to load, so run A loads twice. Refusing `L_2` helps neither: it fails run B, and it makes the
job of run A restart and send the batch under a new UUID. Without a proxy, a program that also has the connector's HTTP library is
taken for run A.
