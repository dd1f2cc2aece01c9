package io.cinder.storage.key;

import com.google.common.collect.Lists;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.correction.ReadKeyHistory;
import io.cinder.protocol.node.NodeContext;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Asks the coordinators for the histories of key tablets, one request at a time. It belongs to the event loop.
final class HistoryReader {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryReader.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext context;
    private final Consumer<KeyTablet> onUpdated;
    private final LinkedHashSet<KeyTablet> requested = new LinkedHashSet<>();
    private boolean isRunning;

    HistoryReader(NodeContext context, Consumer<KeyTablet> onUpdated) {
        this.context = context;
        this.onUpdated = onUpdated;
    }

    /// Updates the history of `tablet` soon, unless that fails.
    void requestHistory(KeyTablet tablet) {
        requested.add(tablet);
        if (!isRunning) {
            isRunning = true;
            // Further tablets of the table then share the request.
            context.environment().scheduler().execute(this::sendRequest);
        }
    }

    /// @param tablets of one table
    CompletableFuture<ReadKeyHistory.Response> readHistory(List<KeyTablet> tablets) {
        var request = new ReadKeyHistory(
                tablets.getFirst().getReplica().getTableId(),
                List.copyOf(
                        Lists.transform(tablets, tablet -> tablet.getReplica().getTabletId())));
        return context.coordinator().call(request, TIMEOUT);
    }

    private void sendRequest() {
        requested.removeIf(tablet -> tablet.getReplica().isRemoved());
        isRunning = !requested.isEmpty();
        if (!isRunning) {
            return;
        }
        TableId tableId = requested.getFirst().getReplica().getTableId();
        List<KeyTablet> tablets = requested.stream()
                .filter(tablet -> tablet.getReplica().getTableId().equals(tableId))
                .limit(ReadKeyHistory.MAX_TABLET_COUNT)
                .toList();
        Futures.addCallback(
                readHistory(tablets),
                context.environment().scheduler(),
                response -> {
                    for (KeyTablet tablet : tablets) {
                        requested.remove(tablet);
                        tablet.updateHistory(response);
                        onUpdated.accept(tablet);
                    }
                    sendRequest();
                },
                failure -> {
                    LOG.debug("Cannot read the history of tableId={}: {}", tableId, failure.getMessage());
                    tablets.forEach(requested::remove);
                    sendRequest();
                });
    }
}
