# The labels of `cinder load`

## Problem

Release 0.1.0 labelled a file by its name and bytes. Loading a file, appending to it and then compressing it loaded its
first row three times. Two files `a/x.csv` and `b/x.csv` with equal bytes shared a label, so the second was skipped with
exit code 0. The options below were compared by counter-example; only the last was built.

| Option | Counter-example |
|---|---|
| A list of loaded files on the client | A rerun on another machine, or in a new container, has no list. |
| Label by path | A renamed file loads again. |
| Label by path, then an empty commit labelled by content | An interruption between the commits, followed by a rename, doubles the rows. So does a rename with an append, as in log rotation. |
| Label by the first line | All indented JSON files start with `[`. |
| Label by the whole content, and look up the hash of every prefix | One request for each line. |
| Label by the longest prefix of 2^k data lines, and look up each such prefix | **Built.** A million lines need 20 lookups. |

## Renames and edits

Content cannot distinguish a renamed file from a second file with equal rows, so both must fail, while a rerun must succeed.
An empty commit, labelled by path and prefix, records the difference. It precedes the rows: in the other order, a command
that was killed during its push would fail when run again. A second empty commit, labelled by the path alone, reveals an
edit of the first lines. It follows the rows: in the other order, a file that failed could not be corrected.
From feature level 3, it [commits with the rows](bugs/wrong-49-interrupted-load-without-markers.md).

## What remains

See [WRONG-12](bugs/wrong-12-edited-copies.md).
