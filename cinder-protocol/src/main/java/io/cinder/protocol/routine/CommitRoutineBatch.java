package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.List;

/// Commits rows and moves offsets from `start` to `end` in one step, if the job still runs in `epoch` and its
/// stored offsets equal `start`. Otherwise the transaction aborts. Exactly-once consumption rests on this check
/// alone.
///
/// @param skippedRecords the first of the rejected rows that `commit` counts
@TypeId(605)
public record CommitRoutineBatch(
        CommitTransaction commit,
        JobEpoch epoch,
        TopicOffsets start,
        TopicOffsets end,
        List<SkippedRecord> skippedRecords)
        implements Command<CommitTransaction.Response> {}
