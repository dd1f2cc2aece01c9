# CRASH-5: large definitions ended the coordinators or stopped the cluster

- **Found by** independent tests of the coordinators, corrections, sources and the manual, run by models.
- **Symptom:** long comments, many columns, refused statements, routine loads and file lists each filled the coordinators' heaps.
  A catalog above 128 MiB fitted no frame, so even `DROP TABLE` failed.
- **Cause:** the replicated state was limited by counts, not by bytes, and refusals were stored with their whole message.
- **Fix:** each has a `SizeLimit`, which the leader checks before feature level 3, and the state machine from then on. Only
  growth is refused. Stored refusals are cut to 500 characters, also as they are loaded. A catalog that is already too large is
  sent without comments, so that tables can be dropped.
- **Test:** `DefinitionLimitTest`.
- **Cost:** the new limits in the manual. Before level 3, these statements take one more round trip, and concurrent ones can
  exceed a limit together.

## A catalog that exceeds a frame without its comments

- **Symptom:** a cluster that 0.2.0 had stopped with long defaults stayed down after the upgrade. One table above a frame also
  blocked its nodes' assignments, and the replay of one `ALTER TABLE` with 200,000 columns took over a minute.
- **Fix:** after `LIMIT_EXCEEDED`, a node reads the same response in chunks (`ReadResponseChunk`). The leader holds one such response
  at a time. `SchemaEditor` applies a statement's changes without a copy of the schema for each, and assigns the same IDs.
- **Rejected:** sending tables without their columns or defaults. A merge under such a schema would lose values.
- **Test:** `OversizedCatalogTest`.
- **Cost:** none below a frame. Above it, nodes read each new catalog in turn, and the leader encodes it twice for each. Every
  process needs a heap of several times the catalog.
