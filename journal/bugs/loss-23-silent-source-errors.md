# LOSS-23: a file load committed with missing files, missing rows or wrong values

Found by an independent test of sources, run by a model. Each job below was `FINISHED`.

| Symptom | Cause | Fix |
|---|---|---|
| 1,000 of 1,500 objects loaded | The SDK's paginator ends at any page without a token | Only `IsTruncated=false` ends a listing |
| An object was cut at its listed size | The response's size was never compared | It must equal the listed size |
| `**` omitted a directory with CR in its name | The JDK's glob stops at line terminators | `PathPattern` builds its own expression |
| A path value had U+FFFD, or came from an outer directory | Lenient decoding, and backtracking | The innermost directory counts, and invalid escapes are refused |
| `link/../a.csv` named another file | `..` was removed before links were resolved | Refused |
| A corrected `encoding` counted as a retry | The fingerprint omitted it | Fingerprint version 2, from level 3 |
| Rows of two versions of a file were mixed | Size and modification time can be preserved | The change time must not pass the submission, from level 3 |

**Option that lost.** Comparing inodes or exact change times would fail jobs whose nodes have their own copies of the files.

**Tests.** `S3FileSourceTest`, `LocalFileSourceTest`, `FileLoadPlanTest`, `FileLoadTest.reportsConflictForAnotherEncoding`.

**Cost.** One more `stat` per read. `chmod` or a new hard link during a load fails it. Exchanging a whole directory for an
older one whose files have the same sizes and modification times is still not detected.
