# LIMIT-9: connectors that change their labels can load a batch twice

**Found by** a review of the documents, run by a model.

**Symptom.** The StarRocks Flink sink with its default `at-least-once`, and the other clients that the migration guide lists,
load rows again after a restore. Only that guide said so.

**Cause.** The restored job replays its source under new random labels.

**What no server can decide.** A batch B commits under label U1, and then the same bytes arrive under U2. In one run the job was
restored and replays B. In the other its source produced the same rows twice, which a table with duplicate keys must keep.
The requests are equal, so dropping the second batch loses rows in the second run, and refusing it stops that job for ever.

**Rejected.** Comparing the fingerprints of recent batches. Besides the above, it would miss most replays: the sink cuts its
batches by time and size, so the replayed rows arrive in other batches.

**Fix.** None in the server. The README states the limit, and the migration guide has the settings that load once. The one
connector that derives its retry labels from the first is [recognized](loss-32-numbered-uuid-labels.md).
