package io.cinder.coordinator.label;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Cycles through the label table, and deletes the records of dropped tables and those past their table's retention.
///
/// Unless a table has a retention, only a change to the catalog can expire a label, so only that starts another cycle.
/// A worker reads each page, and the event loop only compares its times.
public final class LabelSweeper implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(LabelSweeper.class);

    /// At four pages a second, one cycle over 100 million labels takes 14 hours.
    private static final int IDLE_PAGE_SIZE = 500;

    /// A page with a fifth of its labels expired is followed at once by one of this size. Keys are hashes, so expired
    /// labels then stay near that share, whatever the rate of loads, and each deletion costs about five visits.
    private static final int BACKLOG_PAGE_SIZE = 5_000;

    private static final int VISITS_PER_DELETION = 5;

    /// Takes each coordinator's event loop about 2 ms.
    private static final int MAX_DELETIONS_PER_COMMAND = 1_000;

    private record Row(byte[] key, LabelTable.CompactRecord record) {}

    private final LabelTable labels;
    private final CatalogState catalog;
    private final LeaderContext term;
    private byte[] cursor = new byte[LabelTable.KEY_BYTES];
    private boolean isSweeping;
    private boolean hasFailed;

    /// The version of the catalog when a cycle last started at the first key.
    private long sweptCatalogVersion = -1;

    public LabelSweeper(LabelTable labels, CatalogState catalog, LeaderContext term) {
        this.labels = labels;
        this.catalog = catalog;
        this.term = term;
        // A random start reaches every key even if no leader lasts for a whole cycle.
        term.environment().random().nextBytes(cursor);
    }

    /// Starts to sweep, which submits its own commands.
    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (hasFailed) {
            // Only a read on the event loop makes the store report its damage.
            hasFailed = false;
            var visitedCount = new AtomicInteger();
            labels.getRecords().scanEntries(cursor, (_, _) -> visitedCount.incrementAndGet() < BACKLOG_PAGE_SIZE);
        }
        if (!isSweeping) {
            sweepPage(IDLE_PAGE_SIZE);
        }
        return List.of();
    }

    private void sweepPage(int pageSize) {
        isSweeping = cursor.length > 0 || isCycleDue();
        if (!isSweeping) {
            return;
        }
        if (cursor.length == 0) {
            sweptCatalogVersion = catalog.getCatalog().version();
        }
        var page = new ArrayList<Row>();
        Runnable scan = labels.getRecords()
                .createScanTask(cursor, (key, record) -> page.add(new Row(key, record)) && page.size() < pageSize);
        Futures.addCallback(
                term.environment()
                        .workers()
                        .submit(WorkClass.BACKGROUND, () -> {
                            scan.run();
                            return page;
                        })
                        .thenCompose(rows -> deleteExpired(rows, pageSize)),
                term.environment().scheduler(),
                hasBacklog -> {
                    isSweeping = false;
                    if (hasBacklog) {
                        sweepPage(BACKLOG_PAGE_SIZE);
                    }
                },
                failure -> {
                    LOG.debug("The sweep of labels failed, and continues in its next pass: {}", failure.getMessage());
                    isSweeping = false;
                    hasFailed = KeyValueStore.isStoreFailure(failure);
                });
    }

    /// Advances the cursor, and returns whether the page shows a backlog.
    private CompletableFuture<Boolean> deleteExpired(List<Row> page, int pageSize) {
        long logTimeMillis = term.batcher().getLogTimeMillis();
        Map<TableId, Long> minTimesByTable = new HashMap<>();
        Predicate<LabelTable.CompactRecord> isExpired = commit -> commit.logTimeSeconds()
                < minTimesByTable.computeIfAbsent(
                        commit.tableId(), id -> labels.getMinLogTimeSeconds(id, logTimeMillis));
        var expiredKeys = new ArrayList<byte[]>();
        int visitedCount = 0;
        while (visitedCount < page.size() && expiredKeys.size() < MAX_DELETIONS_PER_COMMAND) {
            Row row = page.get(visitedCount++);
            if (Iterables.any(row.record().listCommits(), isExpired::test)) {
                expiredKeys.add(row.key());
            }
        }
        boolean isAtEnd = visitedCount == page.size() && page.size() < pageSize;
        cursor = isAtEnd ? new byte[0] : Bytes.concat(page.get(visitedCount - 1).key(), new byte[1]);
        boolean hasBacklog = !isAtEnd && VISITS_PER_DELETION * expiredKeys.size() >= visitedCount;
        return expiredKeys.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : term.batcher()
                        .submitCommand(new LabelTable.DeleteLabels(expiredKeys))
                        .thenApply(_ -> hasBacklog);
    }

    private boolean isCycleDue() {
        Catalog current = catalog.getCatalog();
        return current.version() != sweptCatalogVersion
                || current.tables().stream()
                        .anyMatch(
                                table -> table.definition().findLabelRetention().isPresent());
    }
}
