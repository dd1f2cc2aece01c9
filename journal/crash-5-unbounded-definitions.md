# CRASH-5: large definitions ended the coordinators or stopped the cluster

- **Found by** independent tests of the coordinators, corrections, sources and the manual, run by models.
- **Symptom:** long comments, many columns, refused statements, routine loads and file lists each filled the coordinators' heaps.
  A catalog above 128 MiB fitted no frame, so even `DROP TABLE` failed.
- **Cause:** the replicated state was limited by counts, not by bytes, and refusals were stored with their whole message.
- **Fix:** each has a `SizeLimit`, which the leader checks before feature level 3, and the state machine from then on. Only
  growth is refused. Stored refusals are cut to 500 characters, also as they are loaded. A catalog that is already too large is
  sent without comments, so that tables can be dropped.
- **Not fixed:** a catalog that 0.2.0 grew beyond a frame by column names and defaults alone.
- **Test:** `DefinitionLimitTest`.
- **Cost:** the new limits in the manual. Before level 3, these statements take one more round trip, and concurrent ones can
  exceed a limit together.
