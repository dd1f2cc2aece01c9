package io.cinder.coordinator.upgrade;

import io.cinder.coordinator.machine.CommandBatcher;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.FinalizeUpgrade;
import io.cinder.protocol.membership.GetSupportedFeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// Checks that every process supports a feature level, and then logs the command that raises it. Confined to the
/// leader's event loop.
///
/// Supported levels come from heartbeats and requests, not from the log: a coordinator of an earlier release would
/// drop them from the entries that it applies, and the members' states would differ.
public final class UpgradeFinalizer {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    private final Rpc rpc;
    private final StateStore store;
    private final NodeRegistry nodes;
    private final HeartbeatTracker heartbeats;
    private final CommandBatcher batcher;

    public UpgradeFinalizer(
            Rpc rpc, StateStore store, NodeRegistry nodes, HeartbeatTracker heartbeats, CommandBatcher batcher) {
        this.rpc = rpc;
        this.store = store;
        this.nodes = nodes;
        this.heartbeats = heartbeats;
        this.batcher = batcher;
    }

    public static void registerHandlers(HandlerRegistry handlers, StateStore store, NodeRegistry nodes) {
        handlers.addLeaderRequest(
                FinalizeUpgrade.class,
                (term, request) -> new UpgradeFinalizer(
                                term.rpc(), store, nodes, term.getService(HeartbeatTracker.class), term.batcher())
                        .finalizeUpgrade(request.featureLevel()));
    }

    public CompletableFuture<Empty> finalizeUpgrade(int featureLevel) {
        if (featureLevel <= store.getFeatureLevel()) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        long nodesVersion = nodes.getVersion();
        Map<String, Integer> levelsByProcess = new TreeMap<>();
        List<CompletableFuture<Void>> nodeCalls = nodes.getNodes().stream()
                .map(node -> fetchLevel(node)
                        .thenAccept(level ->
                                levelsByProcess.put("node " + node.descriptor().name(), level)))
                .toList();
        return Futures.allOf(nodeCalls)
                .thenCompose(_ -> rpc.call(rpc.getLocalAddress(), new ListCoordinators(), REQUEST_TIMEOUT))
                .thenCompose(response -> Futures.allOf(response.coordinators().stream()
                        .map(member -> GetSupportedFeatureLevel.fetchLevel(rpc, member.address())
                                .thenAccept(level -> levelsByProcess.put("coordinator " + member.name(), level)))
                        .toList()))
                .thenCompose(_ -> {
                    FeatureLevel.checkSupport(levelsByProcess, featureLevel);
                    return batcher.submitCommand(
                            new FeatureLevelCommands.RaiseFeatureLevel(featureLevel, nodesVersion));
                });
    }

    /// A node sends no heartbeats while it waits in its `UpgradeGate`.
    private CompletableFuture<Integer> fetchLevel(NodeRecord node) {
        return heartbeats
                .findReport(node.getId())
                .map(report -> FeatureLevel.decodeLevel(report.getHeartbeat().supportedFeatureLevel()))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> GetSupportedFeatureLevel.fetchLevel(
                        rpc, node.descriptor().address()));
    }
}
