# WRONG-26: requests that reported success without their whole effect

**Found by** an independent test of the clients, run by a model. The proxy's error has [its own entry](wrong-26-proxy-error.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A retry committed after `_cancel` succeeded | It aborted only the oldest attempt | It aborts every running attempt, and fails if one has committed | `PushRequestTest.cancelsEveryRunningAttemptOfALabel` |
| `ROLLBACK` succeeded after an overwrite without rows | Only affected rows counted as a write | Each overwrite counts | `InsertTest.refusesToRollBackAnOverwriteWithoutRows` |
| `INSERT OVERWRITE` was a duplicate of `INSERT INTO` | The fingerprint had only the rows | From feature level 3, fingerprint version 3 adds the operation and its partitions | `InsertTest.tellsOverwriteFromInsertWithTheSameLabelAndRows` |
| A second `where` or `Digest` line, or a digest trailer, was ignored | The first line won | Every digest header is verified; a digest trailer, or an option with two values, is refused | `PushRequestTest.refusesOptionWithTwoValues`, `ignoresNoDigestButAcceptsRepeatedHeadersOfProxies` |
| `cinder sql > /dev/full` exited with 0 | `PrintWriter` and `System.out` hide write errors | The flush after each result fails the command | `BaseCommandTest` |

**Rejected.** Joining repeated lines with commas, as for HTTP's lists: that silently changes a separator. Refusing every
repeated header: proxies repeat their own.

**Replaced test.** The simulation's `CatalogClient` repeated the label of an overwrite as a plain push, and expected a duplicate:
the third fault above. It now repeats the overwrite, with the same seeds, which must still change no row.

**Cost.** One more lookup per `_cancel`.

**Remains.** A label that committed before level 3 is compared by its rows alone.
