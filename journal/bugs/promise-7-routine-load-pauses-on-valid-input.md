# PROMISE-7: a routine load paused on valid input, or on a stale Kafka leader

Found by an independent test of sources, run by a model. `RESUME` paused the job again.

| Cause | Fix | Test |
|---|---|---|
| A backlog needed more new partitions than one load may create | `PendingEvents` loads a batch in slices | `EventEncoderTest` |
| A whole batch was charged to one error window | A slice ends before an invalid record that is over `max_batch_rows` from its start | `RoutineLoadTest.chargesTheInvalidRecordsOfABacklogToTheirOwnWindows` |
| The generated field of a dropped column looked like a misspelled new column | It is marked as skipped | `ChangedColumnsTest.skipsTheFieldsOfDroppedColumnsAfterAColumnIsAdded` |
| A leader that was cut off from its controller had a short log, which looked truncated | The job retries if a replica knows a later leader epoch | `KafkaNetworkFaultTest.retriesShortLogOfDeposedLeader` |

Computed strings no longer exceed their limit since transforms run in slices.

**Rejected.** Retrying whenever the leader's epoch is below the stored one: brokers that were restored from a backup have such an epoch
too, and the job must pause for them. Counting windows in the commit would have needed a feature level, and the position of every error.

**Cost.** A backlog with invalid records takes more commits. A window can still be up to a tenth too long.
