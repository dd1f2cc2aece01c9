package io.cinder.coordinator.transaction;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.ReportOpenTransactions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Sends [ReportOpenTransactions]. Confined to the event loop.
///
/// A begin opens an orphan if its loader timed out waiting for the response, or if it is a copy that arrives after the
/// original transaction has closed. Only the loader can tell that from a slow load.
public final class OpenTransactionReporter implements LeaderTask {
    /// Also the least age of a reported transaction. Nearly every push has committed by then.
    private static final long INTERVAL_MILLIS = 3000;

    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final OpenTransactions transactions;
    private long lastReportMillis;

    public OpenTransactionReporter(Rpc rpc, NodeRegistry nodes, OpenTransactions transactions) {
        this.rpc = rpc;
        this.nodes = nodes;
        this.transactions = transactions;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (logTimeMillis - lastReportMillis >= INTERVAL_MILLIS) {
            sendReports(lastReportMillis);
            lastReportMillis = logTimeMillis;
        }
        return List.of();
    }

    private void sendReports(long maxBeginMillis) {
        Map<NodeIncarnation, ReportOpenTransactions> reports = new LinkedHashMap<>();
        for (OpenTransaction transaction : transactions.getTransactions()) {
            BeginTransaction begin = transaction.request();
            OpenTransaction.TwoPhase twoPhase = transaction.twoPhase();
            boolean mayBeOrphan = twoPhase == null
                    ? begin.source() != LoadSource.FILE_LOAD && begin.source() != LoadSource.STANDBY
                    : twoPhase.state().writeCount() == 0 && !transaction.isPrepared();
            if (mayBeOrphan && transaction.getBeginLogTimeMillis() <= maxBeginMillis) {
                ReportOpenTransactions report = reports.computeIfAbsent(
                        begin.loader(),
                        loader -> new ReportOpenTransactions(loader, new LinkedHashMap<>(), new LinkedHashMap<>()));
                (twoPhase == null ? report.requestNumbers() : report.twoPhaseRequestNumbers())
                        .put(transaction.id(), begin.requestNumber());
            }
        }
        reports.forEach((loader, report) ->
                rpc.send(nodes.getNode(loader.nodeId()).descriptor().address(), report));
    }
}
