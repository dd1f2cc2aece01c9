package io.cinder.coordinator.tiering;

import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.tiering.RemoteTask;
import io.cinder.protocol.tiering.StoragePolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// Has nodes write the remote files that tablets need, and commits them. A node writes one at a time. Confined to the
/// event loop.
public final class TieringPlanner implements LeaderTask {
    /// A new file replaces the tablet's last ranges below this size, while each is at most twice as large as what
    /// follows it. So late rows leave a logarithmic number of ranges, and each is copied only that often.
    private static final long MAX_REPLACED_BYTES = 256 << 20;

    /// Copying less than this costs about as much as the requests of a move.
    private static final long MIN_MOVE_BYTES = 1 << 20;

    /// Bounds the search for a tablet whose nodes are idle.
    private static final int MAX_VISITED_CANDIDATE_COUNT = 256;

    private final LeaderContext term;
    private final TieringCommands state;
    private final UsageTracker usage;
    private final CooldownScanner scanner;
    private final RemoteTaskRunner runner;
    private final FileRecovery recovery;
    private final Deque<CooldownScanner.Candidate> candidates = new ArrayDeque<>();
    private final Set<NodeId> busyNodeIds = new HashSet<>();
    private final Map<TabletId, Long> fileIdsByTablet = new HashMap<>();

    /// Their last move has failed, possibly on a damaged file, so their next one replaces none.
    private final Set<TabletId> failedTabletIds = new HashSet<>();

    public TieringPlanner(LeaderContext term, TieringCommands state, UsageTracker usage) {
        this.term = term;
        this.state = state;
        this.usage = usage;
        scanner = new CooldownScanner(state, term.environment().wallClock());
        runner = new RemoteTaskRunner(term);
        recovery = new FileRecovery(term, state, this);
    }

    /// Returns whether a task of this leader can still commit `file`.
    boolean isWriting(RemoteRange file) {
        return Objects.equals(fileIdsByTablet.get(new TabletId(file.tabletId())), file.fileId());
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (!state.policies.hasResources()) {
            return List.of();
        }
        List<Command<?>> commands = new ArrayList<>(recovery.planCommands());
        if (candidates.size() < TabletDirectory.MAX_TABLETS_PER_TASK) {
            commands.addAll(scanner.scanPartitions(logTimeMillis, this::addCandidate));
        }
        startMoves();
        return commands;
    }

    /// The order is random, because a failure pauses the others, and a damaged tablet would otherwise always be first.
    private void addCandidate(CooldownScanner.Candidate candidate) {
        if (term.environment().random().nextBoolean()) {
            candidates.addFirst(candidate);
        } else {
            candidates.addLast(candidate);
        }
    }

    /// A candidate that cannot start for another reason than busy nodes is dropped, and a later scan finds it again.
    private void startMoves() {
        for (int count = Math.min(candidates.size(), MAX_VISITED_CANDIDATE_COUNT); count > 0; count--) {
            CooldownScanner.Candidate candidate = candidates.remove();
            planTask(candidate)
                    .filter(task -> !runner.isPaused(task.file().resourceId()))
                    .ifPresent(task -> {
                        List<NodeRecord> writers = listWriters(candidate.tablet(), task.file());
                        Optional<NodeRecord> idle = writers.stream()
                                .filter(node -> !busyNodeIds.contains(node.getId()))
                                .findFirst();
                        if (idle.isPresent()) {
                            runMove(idle.get(), task);
                        } else if (!writers.isEmpty()) {
                            candidates.add(candidate);
                        }
                    });
        }
    }

    private Optional<RemoteTask.WriteFile> planTask(CooldownScanner.Candidate candidate) {
        TabletState tablet = candidate.tablet();
        if (fileIdsByTablet.containsKey(tablet.getId())
                || recovery.isPending(tablet)
                || !tablet.getPartition().isRetained()) {
            return Optional.empty();
        }
        Optional<RemoteRange> unpurged = CooldownScanner.findUnpurgedRange(tablet);
        if (unpurged.isPresent()) {
            return unpurged.map(range -> createTask(
                    tablet, List.of(range), range.lastVersion(), range.resourceId(), /* isRecovery= */ false));
        }
        // The reported size would include the rows of the previous move.
        if (candidate.dueVersion() <= tablet.getLastMovedVersion()
                || state.files.getMoveStamps().containsKey(tablet.getId())) {
            return Optional.empty();
        }
        return state.policies
                .findPolicy(tablet.getPartition().getTable())
                .map(policy -> createTask(
                        tablet,
                        selectReplacedRanges(tablet, policy),
                        candidate.dueVersion(),
                        policy.resourceId(),
                        /* isRecovery= */ false));
    }

    private List<RemoteRange> selectReplacedRanges(TabletState tablet, StoragePolicy policy) {
        List<RemoteRange> ranges = tablet.getRemoteRanges();
        long sizeBytes = Math.max(MIN_MOVE_BYTES, usage.getUsage(tablet).sizeBytes());
        int startIndex = ranges.size();
        while (startIndex > 0
                && !failedTabletIds.contains(tablet.getId())
                && ranges.get(startIndex - 1).resourceId() == policy.resourceId()
                && ranges.get(startIndex - 1).sizeBytes() <= Math.min(2 * sizeBytes, MAX_REPLACED_BYTES)) {
            sizeBytes += ranges.get(--startIndex).sizeBytes();
        }
        return ranges.subList(startIndex, ranges.size());
    }

    private RemoteTask.WriteFile createTask(
            TabletState tablet, List<RemoteRange> replaced, long lastVersion, long resourceId, boolean isRecovery) {
        TableState table = tablet.getPartition().getTable();
        var file = new RemoteRange(
                tablet.getId().value(),
                term.environment().random().nextLong(),
                resourceId,
                state.store.getEpoch(),
                replaced.isEmpty()
                        ? tablet.getLastMovedVersion() + 1
                        : replaced.getFirst().firstVersion(),
                lastVersion,
                table.getPurgeIndex(),
                0,
                0);
        return new RemoteTask.WriteFile(
                file,
                replaced,
                table.getDescriptor().getSchema(),
                RowRemoval.selectForTablet(
                        state.removals.getRemovalsAt(table.getId(), file.purgeIndex()), tablet.getId()),
                state.removals.getLastRemovalIndex(table.getId(), file.purgeIndex()),
                isRecovery);
    }

    /// Returns the live nodes that can read all rows of `file`, in random order.
    private List<NodeRecord> listWriters(TabletState tablet, RemoteRange file) {
        Stream<NodeRecord> nodes = file.lastVersion() > tablet.getLastMovedVersion()
                ? tablet.getPlacement().getCurrentNodeIds().stream().map(state.nodes::getNode)
                : state.nodes.getNodes().stream();
        List<NodeRecord> writers =
                new ArrayList<>(nodes.filter(NodeRecord::isAlive).toList());
        Collections.shuffle(writers, term.environment().random());
        return writers;
    }

    private void runMove(NodeRecord writer, RemoteTask.WriteFile task) {
        var tabletId = new TabletId(task.file().tabletId());
        busyNodeIds.add(writer.getId());
        Futures.addCallback(
                writeFile(writer, task, task.replacedRanges()).whenComplete((_, failure) -> {
                    if (failure == null) {
                        failedTabletIds.remove(tabletId);
                    } else if (!task.replacedRanges().isEmpty()) {
                        failedTabletIds.add(tabletId);
                    }
                    busyNodeIds.remove(writer.getId());
                }),
                term.environment().scheduler(),
                _ -> term.executor().execute(this::startMoves),
                _ -> {});
    }

    /// Writes the rows of `sources`, which the tablet lacks, to a file that replaces its ranges `replaced`.
    CompletableFuture<?> copyFiles(
            NodeRecord writer, TabletState tablet, List<RemoteRange> sources, List<RemoteRange> replaced) {
        RemoteRange last = sources.getLast();
        return writeFile(
                writer,
                createTask(tablet, sources, last.lastVersion(), last.resourceId(), /* isRecovery= */ true),
                replaced);
    }

    /// The [RemoteCleaner] aborts a file whose write fails.
    private CompletableFuture<?> writeFile(NodeRecord writer, RemoteTask.WriteFile task, List<RemoteRange> replaced) {
        RemoteRange file = task.file();
        var tabletId = new TabletId(file.tabletId());
        fileIdsByTablet.put(tabletId, file.fileId());
        BooleanSupplier isNeeded = () -> !term.batcher().hasEnded()
                && state.findWrittenFile(file.fileId()).isPresent()
                && state.findTarget(file).isPresent();
        return term.batcher()
                .submitCommand(new TieringCommands.BeginFile(file, writer.getId()))
                .thenCompose(_ -> runner.runTask(writer, task, isNeeded))
                .thenCompose(result ->
                        term.batcher().submitCommand(new TieringCommands.CommitFile(file.fileId(), replaced, result)))
                .whenComplete((_, _) -> fileIdsByTablet.remove(tabletId));
    }
}
