package io.cinder.coordinator.routine;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.protocol.correction.EraseLoadErrors;
import io.cinder.protocol.routine.CommitRoutineBatch;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/// The counters, error windows and skipped records of jobs. Confined to the event loop.
final class JobStatistics {
    /// The details that stay for each job: about 300 KB.
    private static final int MAX_SKIPPED_RECORD_COUNT = 1_000;

    /// @param window the rows since the error window began
    /// @param detailCount how many skipped records have ever been stored
    record Totals(LoadCounters counters, long commitCount, LoadCounters window, long detailCount) {}

    private final StoredMap<Totals> totalsByJob;
    /// A ring buffer for each job.
    private final StoredMap<SkippedRecord> skippedRecords;

    JobStatistics(StateStore store) {
        totalsByJob = store.openMap(RecordType.ROUTINE_LOAD_TOTALS, Totals.class);
        skippedRecords = store.openMap(RecordType.SKIPPED_RECORD, SkippedRecord.class);
    }

    Totals getTotals(long jobId) {
        return totalsByJob.findValue(jobId).orElse(new Totals(LoadCounters.ZERO, 0, LoadCounters.ZERO, 0));
    }

    /// Returns the first record of `batch` that the job's tolerance does not cover.
    Optional<SkippedRecord> findIntolerableRecord(RoutineLoadJob job, CommitRoutineBatch batch) {
        if (batch.skippedRecords().isEmpty()) {
            return Optional.empty();
        }
        RoutineLoadSpec.ErrorTolerance tolerance = job.spec().errorTolerance();
        LoadCounters before = getTotals(job.getId()).window();
        LoadCounters after = before.plus(batch.commit().counters());
        long allowedCount = Math.min(tolerance.maxRowCount(), (long)
                (tolerance.maxRatio() * (double) (after.getTotalRowCount() - after.childRowCount())));
        int index = Math.clamp(
                allowedCount - before.rejectedRowCount(),
                0,
                batch.skippedRecords().size() - 1);
        return after.rejectedRowCount() <= allowedCount
                ? Optional.empty()
                : Optional.of(batch.skippedRecords().get(index));
    }

    void addBatch(RoutineLoadJob job, CommitRoutineBatch batch) {
        Totals totals = getTotals(job.getId());
        long detailCount = totals.detailCount();
        for (SkippedRecord skipped : batch.skippedRecords()) {
            skippedRecords.putValue(getSlot(job.getId(), detailCount++), skipped);
        }
        LoadCounters window = totals.window().plus(batch.commit().counters());
        totalsByJob.putValue(
                job.getId(),
                new Totals(
                        totals.counters().plus(batch.commit().counters()),
                        totals.commitCount() + 1,
                        window.getTotalRowCount() < job.spec().errorTolerance().windowRowCount()
                                ? window
                                : LoadCounters.ZERO,
                        detailCount));
    }

    List<SkippedRecord> listSkippedRecords(long jobId) {
        return streamUsedSlots(jobId)
                .mapToObj(slot -> skippedRecords.findValue(slot).orElseThrow())
                .toList();
    }

    void eraseSkippedValues(long jobId) {
        streamUsedSlots(jobId).forEach(slot -> {
            SkippedRecord skipped = skippedRecords.findValue(slot).orElseThrow();
            skippedRecords.putValue(
                    slot,
                    new SkippedRecord(
                            skipped.partition(),
                            skipped.offset(),
                            skipped.column(),
                            null,
                            EraseLoadErrors.ERASED_TEXT));
        });
    }

    void removeJob(long jobId) {
        streamUsedSlots(jobId).forEach(skippedRecords::deleteValue);
        totalsByJob.deleteValue(jobId);
    }

    private LongStream streamUsedSlots(long jobId) {
        long detailCount = getTotals(jobId).detailCount();
        return LongStream.range(Math.max(0, detailCount - MAX_SKIPPED_RECORD_COUNT), detailCount)
                .map(number -> getSlot(jobId, number));
    }

    private static long getSlot(long jobId, long detailNumber) {
        return jobId * MAX_SKIPPED_RECORD_COUNT + detailNumber % MAX_SKIPPED_RECORD_COUNT;
    }
}
