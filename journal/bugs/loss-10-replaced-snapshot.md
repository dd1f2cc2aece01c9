# LOSS-10: another backup replaced a finished snapshot

- **Found by** an independent test of the operator's tools, run by a model.
- **Symptom.** After one slow PUT, a `FINISHED` snapshot restored the rows of a cancelled job, or of another cluster.
- **Cause.** The check that the name is free and the write of the manifest were separate requests. So were those of the
  repository's ID.
- **Fix.** Both files are created with `If-None-Match: *` or a hard link, and read back to learn which writer was first.
- **Limit.** A store without either mechanism still has the race. Refusing it would end all backups there.
- **Test.** `RepositoryFilesTest.keepsManifestThatAnotherBackupWritesFirst`.
- **Cost.** One more read per backup.
