package io.cinder.coordinator.tiering;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.CommitBarrier;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.tiering.RemoteTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has moved rows deleted from replicas, and unused files from their stores, once nothing can need them. Confined to
/// the event loop.
///
/// A backup needs no delay of its own, because each of its tasks gets the tablet's current ranges.
public final class RemoteCleaner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteCleaner.class);

    /// Keeps a pass within a few milliseconds.
    private static final int MAX_VISITS_PER_PASS = 256;

    private static final int MAX_DELETIONS_PER_NODE = 4;

    private final LeaderContext term;
    private final TieringCommands state;
    private final TieringPlanner moves;
    private final CommitBarrier barrier;
    private final RemoteTaskRunner runner;

    /// At least the query timeout.
    private final long delayMillis;
    private final Set<Long> deletedFileIds = new HashSet<>();
    private final Multiset<NodeId> deletingNodeIds = HashMultiset.create();
    private Optional<TabletId> lastTabletId = Optional.empty();
    private Optional<Long> lastFileId = Optional.empty();

    public RemoteCleaner(LeaderContext term, TieringCommands state, TieringPlanner moves) {
        this.term = term;
        this.state = state;
        this.moves = moves;
        barrier = new CommitBarrier(term, state.store);
        runner = new RemoteTaskRunner(term);
        delayMillis = term.config().tabletRemovalDelay().toMillis();
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        List<Command<?>> commands = new ArrayList<>();
        lastTabletId = visitNextEntries(state.files.getMoveStamps(), lastTabletId, (tabletId, stamp) -> {
            if (canDiscardRows(state.tablets.findTablet(tabletId).orElseThrow(), stamp, logTimeMillis)) {
                commands.add(new TieringCommands.DiscardMovedRows(tabletId, stamp.logIndex()));
            }
        });
        List<NodeRecord> liveNodes = state.files.getUnusedFiles().isEmpty()
                ? List.of()
                : state.nodes.getNodes().stream().filter(NodeRecord::isAlive).toList();
        lastFileId = visitNextEntries(state.files.getUnusedFiles(), lastFileId, (fileId, unused) -> {
            if (unused.state() == UnusedFile.State.WRITING) {
                if (!moves.isWriting(unused.file())) {
                    commands.add(new TieringCommands.AbortFile(fileId));
                }
            } else if (unused.file().epoch() < state.store.getEpoch()) {
                LOG.warn(
                        "The remote file {} of resourceId={} is unused, and stays because it is from before a recovery",
                        unused.file().getDirectory(),
                        unused.file().resourceId());
                commands.add(new TieringCommands.ForgetFile(fileId));
            } else if (canDeleteFile(unused, logTimeMillis)) {
                chooseNode(unused, liveNodes).ifPresent(node -> deleteFile(node, unused.file()));
            }
        });
        return commands;
    }

    /// Returns the key after which the next pass continues.
    private static <K, V> Optional<K> visitNextEntries(
            NavigableMap<K, V> entries, Optional<K> lastKey, BiConsumer<K, V> visitor) {
        List<Map.Entry<K, V>> page = ImmutableList.copyOf(Iterables.limit(
                lastKey.map(key -> entries.tailMap(key, false)).orElse(entries).entrySet(), MAX_VISITS_PER_PASS));
        page.forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
        return page.size() < MAX_VISITS_PER_PASS
                ? Optional.empty()
                : Optional.of(page.getLast().getKey());
    }

    /// Replicas discard their first versions, so the rewritten ones, which a backup may still read, go first.
    private boolean canDiscardRows(TabletState tablet, EntryStamp moveStamp, long logTimeMillis) {
        return logTimeMillis - moveStamp.logTimeMillis() >= delayMillis
                && tablet.getDiscardedVersion() >= tablet.getRewrittenVersion()
                && barrier.confirmIndex(moveStamp.logIndex());
    }

    /// A purge does not wait for queries.
    private boolean canDeleteFile(UnusedFile unused, long logTimeMillis) {
        return (unused.state() == UnusedFile.State.OBSOLETE
                        || logTimeMillis - unused.stamp().logTimeMillis() >= delayMillis
                        || unused.file().purgeIndex() < state.getPurgeIndex(unused.tableId()))
                && !deletedFileIds.contains(unused.file().fileId())
                && !runner.isPaused(unused.file().resourceId())
                && barrier.confirmIndex(unused.stamp().logIndex());
    }

    /// A paused writer could add an object after any other node's deletion. So it deletes its file itself, unless it
    /// has left the cluster.
    private Optional<NodeRecord> chooseNode(UnusedFile unused, List<NodeRecord> liveNodes) {
        Optional<NodeRecord> writer = Optional.ofNullable(unused.writerId())
                .map(state.nodes::getNode)
                .filter(node -> node.descriptor().membership() != NodeMembership.REMOVED);
        if (writer.isEmpty() && !liveNodes.isEmpty()) {
            writer = Optional.of(liveNodes.get(term.environment().random().nextInt(liveNodes.size())));
        }
        return writer.filter(node -> node.isAlive() && deletingNodeIds.count(node.getId()) < MAX_DELETIONS_PER_NODE);
    }

    private void deleteFile(NodeRecord node, RemoteRange file) {
        deletedFileIds.add(file.fileId());
        deletingNodeIds.add(node.getId());
        Futures.addCallback(
                runner.runTask(
                                node,
                                new RemoteTask.DeleteFile(file),
                                () -> !term.batcher().hasEnded())
                        .thenCompose(_ -> term.batcher().submitCommand(new TieringCommands.ForgetFile(file.fileId())))
                        .whenComplete((_, _) -> {
                            deletedFileIds.remove(file.fileId());
                            deletingNodeIds.remove(node.getId());
                        }),
                term.environment().scheduler(),
                _ -> {},
                _ -> {});
    }
}
