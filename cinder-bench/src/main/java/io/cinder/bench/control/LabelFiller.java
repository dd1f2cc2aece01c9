package io.cinder.bench.control;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.coordinator.OfflineStateMachine;
import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.coordinator.consensus.GroupSettings;
import io.cinder.coordinator.store.RocksDbStore;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// Commits labels through the state machine and the store of a stopped coordinator. One thread uses it once.
///
/// Each load is an encoded begin and commit, as in a running group, but touches no tablet and bypasses Raft.
public final class LabelFiller {
    private static final int FLEET_SIZE = 3;

    /// The store inserts the sorted keys of a large entry with fewer cache misses.
    private static final int LOADS_PER_ENTRY = 5_000;

    private static final int LOADS_PER_PROGRESS_REPORT = 1_000_000;

    private final NodeIncarnation loader;
    private final LoadTarget target;
    private long firstTransactionId;

    private LabelFiller(NodeFleet fleet) {
        loader = fleet.callNode(0, node -> CompletableFuture.completedFuture(node.getIncarnation()))
                .join();
        target = new CatalogBuilder(fleet, 1, 0)
                .createTables(1, FLEET_SIZE)
                .getFirst()
                .withoutTablets();
    }

    /// Leaves the new `cluster` stopped. One coordinator has the labels, and the others copy them when they start.
    public static void fillCluster(LocalCluster cluster, long labelCount, LongConsumer onProgress) throws IOException {
        LabelFiller filler;
        LocalProcess leader;
        try (var fleet = new NodeFleet()) {
            cluster.start();
            fleet.startNodes(cluster, FLEET_SIZE);
            filler = new LabelFiller(fleet);
            leader = cluster.findLeader();
        } finally {
            cluster.killAll();
        }
        cluster.getCoordinators().stream().filter(Predicate.not(leader::equals)).forEach(LocalProcess::wipeDisk);

        var settings = new GroupSettings(
                leader.getName(),
                cluster.getCoordinators().stream()
                        .collect(Collectors.toMap(LocalProcess::getName, LocalProcess::getInternalAddress)));
        try (LocalDisk disk = LocalDisk.open(leader.getDataDirectory());
                var store = new RocksDbStore(leader.getDataDirectory())) {
            var machine = new OfflineStateMachine(store);
            GroupRecovery.recoverGroup(
                    disk, store, machine, settings, () -> filler.commitLabels(machine, labelCount, onProgress));
        }
        new LabelFill(filler.target.tableId().value(), filler.firstTransactionId, labelCount)
                .writeTo(cluster.getDirectory());
    }

    private void commitLabels(OfflineStateMachine machine, long labelCount, LongConsumer onProgress) {
        // With the transaction IDs known in advance, a commit can follow its begin in the same entry.
        var probe = (BeginTransaction.Started)
                machine.applyCommands(List.of(LightweightNode.createBegin(loader, labelCount, target.tableId(), null)))
                        .getFirst();
        firstTransactionId = probe.transactionId().value() + 1;
        for (long number = 0; number < labelCount; number += LOADS_PER_ENTRY) {
            if (number % LOADS_PER_PROGRESS_REPORT == 0) {
                onProgress.accept(number);
            }
            List<Command<?>> commands = new ArrayList<>();
            LongStream.range(number, Math.min(labelCount, number + LOADS_PER_ENTRY))
                    .forEach(loadNumber -> addLoad(commands, loadNumber));
            for (Object response : machine.applyCommands(commands)) {
                checkState(
                        response instanceof BeginTransaction.Started || response instanceof CommitTransaction.Committed,
                        "A new label got response=%s",
                        response);
            }
        }
    }

    private void addLoad(List<Command<?>> commands, long number) {
        Label label = LoadTarget.createLabel(number);
        commands.add(LightweightNode.createBegin(loader, number, target.tableId(), label));
        commands.add(target.createCommit(new TransactionId(firstTransactionId + number), label));
    }
}
