package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Reads the records that a job has skipped most recently, oldest first.
@TypeId(607)
public record ListSkippedRecords(long jobId) implements LinearizableRead<ListSkippedRecords.Response> {
    public record Response(List<SkippedRecord> records) {}
}
