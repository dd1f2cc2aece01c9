# LOSS-9: a finished backup could not be restored

Found by independent tests of the operator's tools and of the known issues, run by models. In three cases, `BACKUP` was
`FINISHED` and `RESTORE` reported damage.

| Cause | Fix | Test |
|---|---|---|
| `SegmentEraser` split a row group and repeated its dictionary in each piece, so a file exceeded what a restore reads | Row groups keep their bounds, and a write has the size limit of a read | `SegmentEraserTest.storesSharedStringsOnce` |
| During an unmount, files were written under the bare mount point | Each local write, and each missing file, is looked up between two checks of the repository's ID | `RepositoryFilesTest` |
| A reused file was checked only by size and version | It is read and hashed, and its part is copied again on a mismatch | `BackupFaultTest.reusesNoCorruptFile` |

Checking all files before the manifest was rejected: one task would make several requests for each of 100,000 tablets.

**Cost.** An incremental backup reads the whole snapshot from the repository, although it still writes only new loads.
