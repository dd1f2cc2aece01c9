package io.cinder.server.correction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.correction.TablePurge;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.user.Privilege;
import io.cinder.server.history.RejectedRowLog;
import io.cinder.server.sql.RecycleBinExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.QualifiedName;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one `ADMIN PURGE TABLE`.
record TablePurger(NodeContext node, StatementContext context) {
    private static final Logger LOG = LoggerFactory.getLogger(TablePurger.class);

    StatementResult purgeTable(QualifiedName name) {
        String databaseName = context.resolveDatabaseName(name.databaseName());
        context.getAccount().checkPrivilege(Privilege.ADMIN, databaseName, name.name());
        Catalog catalog = context.readCatalog();
        List<TableId> tableIds = listTableIds(catalog, databaseName, name.name());
        var inheritedFileCount = new AtomicInteger();
        List<TransactionId> openIds = tableIds.stream()
                .flatMap(tableId -> runStep(
                        tableId,
                        purge -> purge.purgeTable()
                                .whenComplete((_, _) -> inheritedFileCount.addAndGet(purge.getInheritedFileCount())))
                        .stream())
                .toList();
        var request = new RejectedRowLog.DeleteAttempts(databaseName, name.name(), tableIds);
        runStep(tableIds.getFirst(), purge -> purge.callAllNodes(request));
        LOG.info("user={} purged table={}.{}", context.getAccount().name(), databaseName, name.name());
        String openLoads =
                openIds.isEmpty() ? "" : "The rows of running or prepared loads were not erased: txnIds=" + openIds;
        String inheritedFiles = inheritedFileCount.get() == 0
                ? ""
                : "The remote files from before a recovery were not erased: fileCount=" + inheritedFileCount;
        return new StatementResult.Done(
                0,
                Stream.of(openLoads, describeBackups(tableIds), inheritedFiles)
                        .filter(part -> !part.isEmpty())
                        .collect(Collectors.joining(" ")));
    }

    /// A cancelled backup has left files too, and a restored table has the snapshot from which it came.
    private String describeBackups(List<TableId> tableIds) {
        SetMultimap<String, String> snapshotsByLocation = LinkedHashMultimap.create();
        context.callCoordinator(new ListBackupJobs()).jobs().stream()
                .filter(job -> !Collections.disjoint(job.tableIds(), tableIds))
                .forEach(job ->
                        snapshotsByLocation.put(job.location(), job.spec().snapshotName()));
        return snapshotsByLocation.isEmpty() ? "" : "The backups were not erased: snapshots=" + snapshotsByLocation;
    }

    /// Includes the dropped tables that had the name.
    private List<TableId> listTableIds(Catalog catalog, String databaseName, String tableName) {
        List<TableId> tableIds = Stream.concat(
                        RecycleBinExecutor.streamItems(context)
                                .filter(item -> item.isTable(databaseName, tableName))
                                .map(item -> requireNonNull(item.table()).id()),
                        catalog.findTable(databaseName, tableName).map(TableDescriptor::id).stream())
                .toList();
        return tableIds.isEmpty()
                ? List.of(catalog.getTable(databaseName, tableName).id())
                : tableIds;
    }

    private <T> T runStep(TableId tableId, Function<TablePurge, CompletableFuture<T>> step) {
        context.beginChange();
        var purge = new TablePurge(node, tableId);
        context.addCleanupAction(purge::cancel);
        try {
            return context.callOnEventLoop(() -> step.apply(purge));
        } catch (CinderException failure) {
            throw new CinderException(
                    failure.getCode(),
                    "The purge is unfinished, and continues when it is repeated: remainingWork=%s. %s"
                            .formatted(purge.describeRemainingWork(), failure.getMessage()),
                    failure);
        }
    }
}
