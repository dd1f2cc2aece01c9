package io.cinder.coordinator.usage;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;

/// Registers the leader's trackers of tablet sizes, and the reads that they answer.
public record UsageServices(StateStore store, CatalogState catalog, TabletDirectory tablets, RowRemovals rowRemovals) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addLeaderService(UsageTracker.class, _ -> new UsageTracker(tablets));
        handlers.addLeaderService(
                RemovalTracker.class,
                term -> new RemovalTracker(
                        store, term.getService(HeartbeatTracker.class), term.getService(UsageTracker.class)));
        handlers.addTermStartAction(term -> {
            addListener(term, term.getService(RemovalTracker.class));
            addListener(term, term.getService(UsageTracker.class));
        });
        handlers.addLeaderRead(
                ReadTableSizes.class, (term, _) -> createReader(term).readTableSizes(term.executor()));
        handlers.addLeaderRead(
                ReadTabletSizes.class,
                (term, request) ->
                        term.executor().submitTask(() -> createReader(term).readTabletSizes(request)));
    }

    private void addListener(LeaderContext term, TabletDirectory.HolderListener listener) {
        tablets.addHolderListener(listener);
        term.addEndAction(() -> tablets.removeHolderListener(listener));
    }

    private SizeReader createReader(LeaderContext term) {
        return new SizeReader(catalog, term.getService(UsageTracker.class), rowRemovals);
    }
}
