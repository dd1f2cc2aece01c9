package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Commits rows and moves offsets from `start` to `end` in one step, if the job still runs in `epoch` and its
/// stored offsets equal `start`. Otherwise the transaction aborts. Exactly-once consumption rests on this check
/// alone.
///
/// @param skippedRecords the first of the rejected rows that `commit` counts
/// @param begin applied first; null if the begin is already in the log, and before `Feature.ROUTINE_DEFERRED_BEGIN`
@TypeId(605)
public record CommitRoutineBatch(
        CommitTransaction commit,
        JobEpoch epoch,
        TopicOffsets start,
        TopicOffsets end,
        List<SkippedRecord> skippedRecords,
        @Nullable DeferredBegin begin)
        implements Command<CommitTransaction.Response> {}
