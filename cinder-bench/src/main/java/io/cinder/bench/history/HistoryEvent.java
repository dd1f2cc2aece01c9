package io.cinder.bench.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One line of a history file.
///
/// It is a JSON object whose `event` is the name of the record. `interval` holds its start and end in nanoseconds, on
/// one clock.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(HistoryEvent.Write.class),
    @JsonSubTypes.Type(HistoryEvent.Read.class),
    @JsonSubTypes.Type(HistoryEvent.LabelRead.class),
    @JsonSubTypes.Type(HistoryEvent.PartitionRead.class),
    @JsonSubTypes.Type(HistoryEvent.CorrectionStep.class),
    @JsonSubTypes.Type(HistoryEvent.CorrectedRead.class),
    @JsonSubTypes.Type(HistoryEvent.CatalogRead.class),
    @JsonSubTypes.Type(HistoryEvent.KeyWrite.class),
    @JsonSubTypes.Type(HistoryEvent.KeyRevert.class),
    @JsonSubTypes.Type(HistoryEvent.KeyRead.class),
    @JsonSubTypes.Type(HistoryEvent.ReceiptWrite.class),
    @JsonSubTypes.Type(HistoryEvent.ReceiptRead.class),
    @JsonSubTypes.Type(HistoryEvent.FailedRead.class),
    @JsonSubTypes.Type(HistoryEvent.Fault.class),
    @JsonSubTypes.Type(HistoryEvent.Stall.class)
})
public sealed interface HistoryEvent {
    Interval interval();

    enum Payload {
        VALID,
        /// The upload ended early, on a row boundary.
        TRUNCATED,
        /// The last row does not fit its columns.
        INVALID
    }

    enum Answer {
        COMMITTED,
        DUPLICATE,
        CONFLICT,
        /// A failure that is not retryable, which states that nothing was loaded.
        REJECTED,
        /// No response, or a retryable failure. The request may commit at any later time.
        UNKNOWN
    }

    /// One attempt to load a batch. All attempts with the same `batchId` use the same label.
    ///
    /// @param transactionId 0 if the answer has none
    record Write(
            Interval interval,
            String node,
            long batchId,
            Digest digest,
            Payload payload,
            Answer answer,
            long transactionId,
            String response)
            implements HistoryEvent {
        boolean wasAcknowledged() {
            return answer == Answer.COMMITTED || answer == Answer.DUPLICATE;
        }

        boolean mayHaveCommitted() {
            return payload == Payload.VALID && (answer == Answer.COMMITTED || answer == Answer.UNKNOWN);
        }
    }

    /// A query's answer: the digest of each visible batch from `minBatchId` on.
    ///
    /// @param replicaNumber null if the cluster chose the replicas
    /// @param afterRecovery whether it is one of the final reads, after all faults and writes
    record Read(
            Interval interval,
            String node,
            @Nullable Integer replicaNumber,
            boolean afterRecovery,
            long minBatchId,
            long snapshot,
            Map<Long, Digest> batches)
            implements HistoryEvent {
        @Override
        public String toString() {
            return "Read[%s, node=%s, replicaNumber=%s, snapshot=%d]"
                    .formatted(interval, node, replicaNumber, snapshot);
        }
    }

    record LabelRead(Interval interval, String node, long batchId, String state) implements HistoryEvent {
        boolean showsCommit() {
            return state.equals("VISIBLE");
        }
    }

    /// What a query saw of one Kafka partition, whose records are numbered from 0.
    ///
    /// @param endId one more than the highest number
    /// @param offsetBefore with `offsetAfter`, the stored offset before and after the query
    record PartitionRead(
            Interval interval,
            int partition,
            long rowCount,
            long distinctCount,
            long endId,
            long offsetBefore,
            long offsetAfter)
            implements HistoryEvent {
        boolean showsPrefixAtStoredOffset() {
            return rowCount == distinctCount && rowCount == endId && offsetBefore <= endId && endId <= offsetAfter;
        }
    }

    /// An acknowledged step of the one client that removes rows.
    record CorrectionStep(Interval interval, Action action, long operand) implements HistoryEvent {
        /// Each batch has one row for each power of two below `1 << BATCH_ROW_COUNT`.
        public static final int BATCH_ROW_COUNT = 16;

        public enum Action {
            /// Continues with the empty table number `operand`.
            CREATE,
            /// Loads batch number `operand`.
            LOAD,
            REVERT,
            /// Deletes the rows whose value is `operand`.
            DELETE,
            PURGE,
            /// Starts a backup.
            BACKUP,
            /// Continues with a table that is restored from the last backup.
            RESTORE,
            /// Repeats the statement of step number `operand`, which must change nothing.
            REPEAT
        }
    }

    /// A query of that client, between two of its steps.
    ///
    /// @param isEarlier whether it requested `snapshot` with `FOR VERSION AS OF`
    record CorrectedRead(Interval interval, long snapshot, boolean isEarlier, Map<Long, Digest> batches)
            implements HistoryEvent {}

    /// A query of a client that knows the rows of its tables, after `lastStatement`.
    record CatalogRead(Interval interval, String lastStatement, List<Long> expectedIds, List<Long> ids)
            implements HistoryEvent {}

    /// An acknowledged load into the key table, from its first attempt on.
    record KeyWrite(Interval interval, ChangeGenerator generator, int batchIndex, long commitIndex)
            implements HistoryEvent {}

    /// An acknowledged revert of a [KeyWrite]. No two of them overlap.
    ///
    /// @param snapshotBefore a snapshot without the revert
    /// @param snapshotAfter a snapshot with it
    record KeyRevert(Interval interval, int batchIndex, long snapshotBefore, long snapshotAfter)
            implements HistoryEvent {}

    /// All rows of the key table, as CSV in the order of their keys.
    ///
    /// @param isEarlier whether it requested `snapshot` with `FOR VERSION AS OF`
    record KeyRead(Interval interval, int replicaNumber, long snapshot, boolean isEarlier, String rows)
            implements HistoryEvent {}

    /// An acknowledged load of receipts into the tables of headers and lines, from its first attempt on.
    ///
    /// @param digest the count and the total amount of its valid receipts' lines
    record ReceiptWrite(Interval interval, String kind, long batchId, Digest digest) implements HistoryEvent {}

    /// One query of both tables, from `minBatchId` on.
    ///
    /// @param headers for each batch, the digest of its lines as its headers state it
    /// @param lines for each batch, the digest of its lines
    record ReceiptRead(
            Interval interval, long snapshot, long minBatchId, Map<Long, Digest> headers, Map<Long, Digest> lines)
            implements HistoryEvent {}

    /// A query or a label read without an answer, which a fault may cause.
    record FailedRead(Interval interval, String node, String request, String response) implements HistoryEvent {}

    /// @param progressExpected whether loads and queries must succeed while it lasts
    record Fault(Interval interval, String description, boolean progressExpected) implements HistoryEvent {}

    /// The run could not continue: a process exited by itself, or the cluster did not recover.
    record Stall(Interval interval, String description) implements HistoryEvent {}
}
