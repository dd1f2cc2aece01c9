package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.format.RejectedRow;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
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

    static Map<String, Object> formatReport(String label, PushReport report) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(
                "TxnId",
                report.transactionId() == null
                        ? NO_TRANSACTION_ID
                        : report.transactionId().value());
        fields.put("Label", label);
        switch (report.outcome()) {
            case PushOutcome.Loaded _ -> {
                fields.put("Status", "Success");
                fields.put("Message", "OK");
            }
            case PushOutcome.Duplicate(CommittedLoad original) -> {
                fields.put("TxnId", original.transactionId().value());
                fields.put("Status", "Label Already Exists");
                fields.put("ExistingJobStatus", "FINISHED");
                // The Doris Flink connector parses this sentence.
                fields.put(
                        "Message",
                        "Label [%s] has already been used, relate to txn [%s], status [VISIBLE]."
                                .formatted(label, original.transactionId()));
                fields.put("ExistingLoadedRows", original.rowCount());
                fields.put("DataRemoved", original.dataRemoved());
            }
            case PushOutcome.Failed(CinderException error) -> {
                fields.put("Status", "Fail");
                fields.put("Message", error.getMessage());
                fields.put("ErrorCode", error.getCode());
                fields.put("Retryable", error.getCode().isRetryable());
            }
        }
        fields.put("TwoPhaseCommit", "false");
        addCounters(fields, report);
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

    /// Doris clients read `data`, and StarRocks clients read `state`.
    static Map<String, Object> formatLabelState(GetLabelState.Response response) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("code", 0);
        fields.put("msg", "success");
        fields.put("status", "OK");
        fields.put("state", response.state());
        fields.put("data", response.state());
        return fields;
    }

    private static void addCounters(Map<String, Object> fields, PushReport report) {
        LoadCounters counters = report.counters();
        fields.put(
                "NumberTotalRows",
                counters.loadedRowCount() + counters.rejectedRowCount() + counters.unselectedRowCount());
        fields.put("NumberLoadedRows", report.outcome() instanceof PushOutcome.Loaded ? counters.loadedRowCount() : 0);
        fields.put("NumberFilteredRows", counters.rejectedRowCount());
        fields.put("NumberUnselectedRows", counters.unselectedRowCount());
        fields.put("LoadBytes", counters.inputBytes());
    }

    /// Reading and writing overlap, so they report the same phase. Cinder has no planning phase.
    private static void addTimings(Map<String, Object> fields, PushReport.Timings timings) {
        fields.put("LoadTimeMs", timings.getTotal().toMillis());
        fields.put("BeginTxnTimeMs", timings.begin().toMillis());
        fields.put("StreamLoadPutTimeMs", 0);
        fields.put("ReadDataTimeMs", timings.write().toMillis());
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
