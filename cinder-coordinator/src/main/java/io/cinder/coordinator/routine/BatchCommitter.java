package io.cinder.coordinator.routine;

import io.cinder.coordinator.transaction.DeferredBeginCommands;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import java.util.Optional;

/// Applies [CommitRoutineBatch]. Confined to the event loop.
record BatchCommitter(
        RoutineLoadJobs jobs,
        OffsetStore offsets,
        JobStatistics statistics,
        OpenTransactions transactions,
        TransactionCommitter committer,
        DeferredBeginCommands deferredBegins) {
    CommitTransaction.Response commitBatch(CommitRoutineBatch batch) {
        DeferredBegin begin = batch.begin();
        return begin == null
                ? commitBegunBatch(batch)
                : deferredBegins.beginAndCommit(begin, () -> commitBegunBatch(batch));
    }

    private CommitTransaction.Response commitBegunBatch(CommitRoutineBatch batch) {
        Optional<OpenTransaction> transaction =
                transactions.findTransaction(batch.commit().transactionId());
        if (transaction.isEmpty()) {
            // A repeated request gets the outcome of its first copy, and must not move the offsets again.
            return committer.commitTransaction(batch.commit());
        }
        RoutineLoadJob job = jobs.findJobInEpoch(batch.epoch())
                .filter(current -> current.state() == RoutineLoadJob.State.RUNNING)
                .orElse(null);
        if (job == null) {
            return abortBatch(transaction.get(), "The routine load was paused, altered or stopped");
        }
        TopicOffsets stored =
                offsets.selectOffsets(job, batch.start().positions().keySet());
        if (!stored.containsOffsets(batch.start())) {
            return abortBatch(transaction.get(), "Another task of the routine load has committed these offsets");
        }
        Optional<String> pauseReason =
                statistics.findIntolerableRecord(job, batch).map(SkippedRecord::formatPauseReason);
        if (pauseReason.isPresent()) {
            jobs.setState(job, RoutineLoadJob.State.PAUSED, pauseReason.get());
            return abortBatch(transaction.get(), pauseReason.get());
        }
        CommitTransaction.Response response = committer.commitTransaction(batch.commit());
        if (response instanceof CommitTransaction.Committed) {
            offsets.putPositions(job, batch.end().positions());
            statistics.addBatch(job, batch);
        }
        return response;
    }

    private CommitTransaction.Response abortBatch(OpenTransaction transaction, String reason) {
        transactions.abortTransaction(transaction, reason);
        return new CommitTransaction.Aborted(reason);
    }
}
