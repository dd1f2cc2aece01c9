# PROMISE-29: `BatchingWriter.close` kept a rerun from resuming

**Found by.** An independent test of the clients, run by a model. Only its subject was recorded; the faults below come from reading
`close` again.

**Symptom.** If the input threw inside the manual's `try` block, `close` committed a short batch. Every rerun then got
`LABEL_CONFLICT` at that batch, and a new prefix doubled the earlier ones. A record that was written after `close` was never sent.

**Cause.** `close` cannot know whether its block failed, and a rerun did not know where the short batch ended.

**Fix.** After a conflict, the writer reads the size of the label's payload, and pushes that many bytes under the label. The fingerprint
makes this a duplicate only for the same bytes, and the other records start the next batch. A closed writer refuses records.

**Rejected.** A `close` that does not flush would silently drop the last batch of existing programs. The first fix used the
label's row count, which is not the record count after filtered or rejected rows, blank records or records with several rows.

**Tests.** `BatchingWriterTest`, `CinderClientTest.resumesAfterBatchThatCloseEndedEarly` and `refusesRecordAfterClose`.

**Cost.** A conflict takes a lookup and a second upload, and counts in the conflict metric although the writer continues. From
level 3, each label and its backup store the size, in up to 5 more bytes.

**Remains.** A label that was committed before level 3 has no size, so the writer still tries its row count.
