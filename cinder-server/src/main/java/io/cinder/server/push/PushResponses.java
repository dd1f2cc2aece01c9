package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.format.RejectedRow;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The JSON bodies of the push endpoints, with the field names of Doris and StarRocks.
final class PushResponses {
    private static final long NO_TRANSACTION_ID = -1;
    /// Clients log whole responses. `ErrorURL` has more rows.
    private static final int MAX_INLINE_REJECTED_ROWS = 10;

    private PushResponses() {}

    static Map<String, Object> formatReport(String label, boolean isTwoPhase, PushReport report) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(
                "TxnId",
                report.transactionId() == null
                        ? NO_TRANSACTION_ID
                        : report.transactionId().value());
        fields.put("Label", label);
        switch (report.outcome()) {
            case PushOutcome.Loaded _, PushOutcome.Pending _ -> {
                fields.put("Status", "Success");
                fields.put("Message", "OK");
                if (report.outcome() instanceof PushOutcome.Loaded(long commitIndex)) {
                    fields.put("CommitIndex", commitIndex);
                }
            }
            case PushOutcome.Duplicate(CommittedLoad original) -> {
                addLabelHolder(fields, label, original.transactionId(), LabelState.VISIBLE);
                fields.put("CommitIndex", original.commitIndex());
                fields.put("ExistingLoadedRows", original.rowCount());
                fields.put("DataRemoved", original.dataRemoved());
                if (original.dataRemoved()) {
                    fields.put("RemovalConfirmed", original.removalConfirmed());
                }
            }
            case PushOutcome.LabelInUse inUse -> {
                addLabelHolder(fields, label, inUse.holderId(), inUse.state());
                fields.put("ErrorCode", inUse.getErrorCode());
            }
            case PushOutcome.Failed(CinderException error) -> addError(fields, error);
        }
        fields.put("TwoPhaseCommit", String.valueOf(isTwoPhase));
        boolean isStored =
                report.outcome() instanceof PushOutcome.Loaded || report.outcome() instanceof PushOutcome.Pending;
        addCounters(fields, report.counters(), isStored);
        addTimings(fields, report.timings());
        if (!report.rejectedRows().isEmpty()) {
            fields.put(
                    "RejectedRows",
                    report.rejectedRows().stream()
                            .limit(MAX_INLINE_REJECTED_ROWS)
                            .map(PushResponses::formatRejectedRow)
                            .toList());
        }
        return fields;
    }

    /// Adapts the response to a request that ran under `usedLabel` instead of its own.
    static void describeRetry(Label usedLabel, PushOutcome outcome, Map<String, Object> fields) {
        if (outcome instanceof PushOutcome.Duplicate) {
            // On any other status the connector fails its job, which then loads the rows again under a new label.
            fields.put("Status", "Success");
            fields.put("Message", "An earlier attempt loaded this payload with label '%s'".formatted(usedLabel));
        } else if (outcome instanceof PushOutcome.Failed(CinderException error)
                && error.getCode() == ErrorCode.LABEL_CONFLICT) {
            fields.put(
                    "Message",
                    error.getMessage()
                            + ". A label that ends in _UUID_n names a retry of the label that ends in _UUID; number other batches differently, as in _UUID-n");
        }
    }

    /// Doris clients read `data`, and StarRocks clients read `state`.
    static Map<String, Object> formatLabelState(LabelState state, @Nullable CommittedLoad load, long inputBytes) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("code", 0);
        fields.put("msg", "success");
        fields.put("status", "OK");
        fields.put("state", state);
        fields.put("data", getDorisName(state));
        if (load != null) {
            fields.put("loadedRows", load.rowCount());
        }
        if (inputBytes > 0) {
            fields.put("loadBytes", inputBytes);
        }
        if (load != null && load.dataRemoved()) {
            fields.put("dataRemoved", true);
            fields.put("removalConfirmed", load.removalConfirmed());
        }
        return fields;
    }

    static void addLabelHolder(Map<String, Object> fields, String label, TransactionId holderId, LabelState state) {
        fields.put("TxnId", holderId.value());
        fields.put("Status", "Label Already Exists");
        fields.put(
                "ExistingJobStatus",
                switch (state) {
                    case VISIBLE -> "FINISHED";
                    case PREPARE -> "RUNNING";
                    case PREPARED, ABORTED, UNKNOWN -> getDorisName(state);
                });
        // The Doris connectors of Flink and SeaTunnel parse this sentence, the latter with its prefix.
        fields.put(
                "Message",
                "errCode = 2, detailMessage = Label [%s] has already been used, relate to txn [%s], status [%s]."
                        .formatted(label, holderId, getDorisName(state)));
    }

    static void addError(Map<String, Object> fields, CinderException error) {
        fields.put("Status", "Fail");
        fields.put("Message", error.getMessage());
        fields.put("ErrorCode", error.getCode());
        fields.put("Retryable", error.getCode().isRetryable());
    }

    static void addCounters(Map<String, Object> fields, LoadCounters counters, boolean isStored) {
        fields.put("NumberTotalRows", counters.getTotalRowCount());
        fields.put("NumberLoadedRows", isStored ? counters.loadedRowCount() : 0);
        if (counters.childRowCount() > 0) {
            fields.put("NumberChildRows", isStored ? counters.childRowCount() : 0);
        }
        fields.put("NumberFilteredRows", counters.rejectedRowCount());
        fields.put("NumberUnselectedRows", counters.unselectedRowCount());
        fields.put("LoadBytes", counters.inputBytes());
    }

    private static String getDorisName(LabelState state) {
        return state == LabelState.PREPARED ? "PRECOMMITTED" : state.name();
    }

    /// Cinder has no planning phase.
    private static void addTimings(Map<String, Object> fields, PushReport.Timings timings) {
        fields.put("LoadTimeMs", timings.getTotal().toMillis());
        fields.put("BeginTxnTimeMs", timings.begin().toMillis());
        fields.put("StreamLoadPutTimeMs", 0);
        fields.put("ReadDataTimeMs", timings.read().toMillis());
        fields.put("WriteDataTimeMs", timings.write().toMillis());
        fields.put("CommitAndPublishTimeMs", timings.commit().toMillis());
    }

    private static Map<String, @Nullable Object> formatRejectedRow(RejectedRow row) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("Line", row.line());
        fields.put("Column", row.column());
        fields.put("Value", row.value());
        fields.put("Cause", row.cause());
        return fields;
    }
}
