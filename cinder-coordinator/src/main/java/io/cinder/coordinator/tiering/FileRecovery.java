package io.cinder.coordinator.tiering;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.MergeRule;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.tiering.ListRemoteFiles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds the remote files whose log entries a recovery of the coordinators has lost, and copies their rows into files
/// of the new epoch. Confined to the event loop.
///
/// The replicas have deleted those rows, and the files that the found ones replaced are gone. A version's rows never
/// change, so a verified file is right for each version that the tablet kept when the file's epoch ended. It is copied,
/// because it may also have rows of lost versions, and a node of its epoch may still be deleting it.
final class FileRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);
    private static final Duration LIST_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final LeaderContext term;
    private final TieringCommands state;
    private final TieringPlanner moves;
    private final Deque<TabletState> queue = new ArrayDeque<>();
    private final Set<NodeId> busyNodeIds = new HashSet<>();
    private final Set<TabletId> recoveredTabletIds = new HashSet<>();
    private @Nullable Iterator<PartitionState> unscanned;

    FileRecovery(LeaderContext term, TieringCommands state, TieringPlanner moves) {
        this.term = term;
        this.state = state;
        this.moves = moves;
    }

    /// Returns whether the rows of `tablet` may be in files that its ranges do not name.
    boolean isPending(TabletState tablet) {
        return state.isRecoveringFiles()
                && tablet.getId().value() < state.store.getEpochBaseId()
                && !recoveredTabletIds.contains(tablet.getId());
    }

    /// Continues by a bounded step.
    List<Command<?>> planCommands() {
        if (!state.isRecoveringFiles()) {
            recoveredTabletIds.clear();
            return List.of();
        }
        unscanned = unscanned != null ? unscanned : iteratePartitions();
        for (int count = queue.size(); count < TabletDirectory.MAX_TABLETS_PER_TASK && unscanned.hasNext(); count++) {
            List<TabletState> tablets = unscanned.next().listAllTablets();
            count += tablets.size();
            tablets.stream().filter(this::isPending).forEach(queue::add);
        }
        startTablets();
        return unscanned.hasNext() || !queue.isEmpty() || !busyNodeIds.isEmpty()
                ? List.of()
                : List.of(new TieringCommands.FinishFileRecovery());
    }

    private Iterator<PartitionState> iteratePartitions() {
        // Copies, because a partition can enter and leave the recycle bin during the scan.
        List<List<PartitionState>> partitions = new ArrayList<>();
        state.catalog.streamTables().forEach(table -> partitions.add(table.copyPartitions()));
        partitions.add(List.copyOf(state.tablets.getDroppedPartitions().values()));
        return Iterables.filter(Iterables.concat(partitions), partition -> canHaveFiles(partition.getTable()))
                .iterator();
    }

    private static boolean canHaveFiles(TableState table) {
        return !table.isMaterializedView()
                && table.getDescriptor().getSchema().getMergeRule().kind() == MergeRule.Kind.APPEND;
    }

    private void startTablets() {
        for (NodeRecord node : state.nodes.getNodes()) {
            if (!queue.isEmpty() && !term.batcher().hasEnded() && node.isAlive() && busyNodeIds.add(node.getId())) {
                startTablet(node, queue.remove());
            }
        }
    }

    private void startTablet(NodeRecord node, TabletState tablet) {
        Runnable releaseNode = () -> {
            busyNodeIds.remove(node.getId());
            term.executor().execute(this::startTablets);
        };
        Futures.addCallback(
                Futures.repeatStep(term.environment().scheduler(), () -> recoverNextFile(node, tablet)),
                term.environment().scheduler(),
                _ -> {
                    recoveredTabletIds.add(tablet.getId());
                    releaseNode.run();
                },
                failure -> {
                    LOG.warn(
                            "Cannot recover the remote files of tabletId={} on node={}: {}",
                            tablet.getId(),
                            node.descriptor().name(),
                            CinderException.from(failure).getMessage());
                    queue.add(tablet);
                    term.environment().scheduler().schedule(RETRY_DELAY, releaseNode);
                });
    }

    /// Returns whether a further step is needed.
    private CompletableFuture<Boolean> recoverNextFile(NodeRecord node, TabletState tablet) {
        if (!tablet.getPartition().isRetained()
                || tablet.getVersion() == 0
                || term.batcher().hasEnded()) {
            return CompletableFuture.completedFuture(false);
        }
        var request = new ListRemoteFiles(tablet.getId(), state.policies.listInheritedResourceIds());
        return term.rpc()
                .call(node.descriptor().address(), request, LIST_TIMEOUT)
                .thenCompose(listing -> {
                    List<RemoteRange> found = listing.files().stream()
                            .filter(file -> file.epoch() < state.store.getEpoch())
                            .toList();
                    return copyNextFile(node, tablet, found)
                            .map(copy -> copy.thenApply(_ -> true))
                            .orElseGet(() -> finishTablet(tablet, found).thenApply(_ -> false));
                });
    }

    /// Starts to replace the first range whose file is gone, or else to add the versions after the last range.
    private Optional<CompletableFuture<?>> copyNextFile(NodeRecord node, TabletState tablet, List<RemoteRange> found) {
        if (!tablet.getPartition().isRetained()) {
            return Optional.empty();
        }
        List<RemoteRange> usable = selectUsableVersions(tablet, found);
        for (RemoteRange missing : listMissingRanges(tablet, found)) {
            List<RemoteRange> sources = coverVersions(usable, missing.firstVersion(), missing.lastVersion());
            if (RemoteRange.getLastVersion(sources) == missing.lastVersion()) {
                return Optional.of(moves.copyFiles(node, tablet, sources, List.of(missing)));
            }
        }
        List<RemoteRange> sources = coverVersions(usable, tablet.getLastMovedVersion() + 1, Long.MAX_VALUE);
        return sources.isEmpty() ? Optional.empty() : Optional.of(moves.copyFiles(node, tablet, sources, List.of()));
    }

    /// A file from before the table's last purge may have rows whose removals are released.
    private List<RemoteRange> selectUsableVersions(TabletState tablet, List<RemoteRange> found) {
        return found.stream()
                .filter(file ->
                        file.purgeIndex() >= tablet.getPartition().getTable().getPurgeIndex())
                .map(file -> file.withVersions(
                        file.firstVersion(),
                        Math.min(
                                file.lastVersion(),
                                state.versions
                                        .findLastVersionOfEpoch(tablet, file.epoch())
                                        .orElse(0L))))
                .toList();
    }

    private List<RemoteRange> listMissingRanges(TabletState tablet, List<RemoteRange> found) {
        List<Long> foundIds = Lists.transform(found, RemoteRange::fileId);
        return tablet.getRemoteRanges().stream()
                .filter(range -> range.epoch() < state.store.getEpoch() && !foundIds.contains(range.fileId()))
                .toList();
    }

    /// Returns parts of `files` with consecutive versions from `firstVersion` on, as far towards `lastVersion` as they
    /// reach.
    static List<RemoteRange> coverVersions(List<RemoteRange> files, long firstVersion, long lastVersion) {
        List<RemoteRange> parts = new ArrayList<>();
        while (RemoteRange.getLastVersion(parts) < lastVersion) {
            long version = Math.max(firstVersion, RemoteRange.getLastVersion(parts) + 1);
            Optional<RemoteRange> next = files.stream()
                    .filter(file -> file.firstVersion() <= version && version <= file.lastVersion())
                    .max(Comparator.comparingLong(RemoteRange::lastVersion).thenComparingLong(RemoteRange::purgeIndex));
            if (next.isEmpty()) {
                break;
            }
            parts.add(next.get().withVersions(version, Math.min(next.get().lastVersion(), lastVersion)));
        }
        return parts;
    }

    private CompletableFuture<?> finishTablet(TabletState tablet, List<RemoteRange> found) {
        for (RemoteRange missing : listMissingRanges(tablet, found)) {
            LOG.error(
                    "The rows of table={}, tabletId={} from firstVersion={} to lastVersion={} are lost: the store has neither their file {} nor a replacement",
                    tablet.getTableDescriptor().getName(),
                    tablet.getId(),
                    missing.firstVersion(),
                    missing.lastVersion(),
                    missing.getDirectory());
        }
        List<Long> usedIds = Lists.transform(tablet.getRemoteRanges(), RemoteRange::fileId);
        List<RemoteRange> unused =
                found.stream().filter(file -> !usedIds.contains(file.fileId())).toList();
        return unused.isEmpty()
                ? CompletableFuture.allOf()
                : term.batcher()
                        .submitCommand(new TieringCommands.InheritFiles(
                                tablet.getTableDescriptor().id(), unused));
    }
}
