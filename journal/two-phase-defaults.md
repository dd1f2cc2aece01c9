# Safe defaults for two-phase and unlabelled loads

A review of 0.1.0 reproduced a commit that answered `OK` without its rows, a rollback that aborted another transaction,
and retries that doubled rows. The options below were compared by reasoning and tests; none was timed.

| Problem | Choice | Rejected |
|---|---|---|
| A foreign ID names a transaction | IDs start between 2^40 and 2^41, by the cluster ID. They stay exact in JSON, and take 6 bytes as varints. | Checking table and label alone: a Doris commit sends only the ID. |
| A one-phase push takes an aborted label, and its client's commit succeeds | The history records the kind, and keeps two-phase commits with their labels. A label without a record had one phase. | A flag in each label, which would not make an old commit by ID succeed. |
| A repeated StarRocks load | Compare with all earlier loads, and abort. `sequence_number` makes retries exact. | Comparing with the previous load misses A, B, A. Skipping loses identical rows that are meant. |
| Flink's batch mode appends `_n` | Always remove the suffix, unless the whole label is taken. | Removing it only if the original is known: the original can arrive later, or `_1` and `_2` both commit. |
| Unlabelled loads before `FINALIZE UPGRADE` | Accepted as in 0.1.0, because no table can be altered yet. | Refusing at once leaves their clients no remedy during the upgrade. |

## Wrong first guesses

- Removing the suffix is not enough. The connector treats `Label Already Exists` as a failure, and its restored job
  loads the rows under a new UUID. Such a duplicate must answer `Success`.
- Removing the default expiry is not enough. The history expired only below the oldest open ID, so one abandoned
  transaction would have retained every later record. Two-phase records now expire in the order of closing.
- `ALLOW_HALF_CLOSURE` is not enough. Netty's epoll channel closed itself when reading resumed after the end of input.

## Left as it is

A rollback or commit by label from a sender that still runs can reach its successor's transaction. The rollback makes
the commit fail visibly. Refusing reused labels would stop every restore of the StarRocks connector.
