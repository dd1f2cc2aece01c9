# WRONG-29: commands accepted ordinary mistakes

**Found by.** An independent test of the manual, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `cinder load -o wehre=...` loaded the excluded rows | Options are headers, and a node ignores unknown ones | The command checks each name with the node's parser |
| After root's `recover`, the service user's coordinator could not start | The new files were private to root | `recover` refuses a user whose new files would have another owner than the lock file |
| After a failed `add-node`, `cluster start` failed | The node was stored before it started | A failed command removes its node again unless it runs |

**Tests.** `LoadAndSqlCommandTest.refusesMisspelledOption`, `ClusterCommandTest.refusesRecoveryByAnotherUserThanTheOwner` and
`forgetsAddedNodeThatCannotStart`.

**Cost.** `-o` no longer sends other headers, except for digests.

**Remains.** `Push.withOptions` and plain HTTP still ignore unknown names: the client library has no parser, and a node cannot tell
them from a proxy's headers.
