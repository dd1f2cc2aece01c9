package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.correction.ReadKeyHistory;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.replica.TabletSnapshot;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/// The replicas of key tables on one node: it resolves, compacts and purges them. It belongs to the event loop.
///
/// A pass costs less per key the more loads it covers. So unless the tablet is being read, it waits until a merge of
/// the loads is due, or for the next maintenance.
public final class KeyTablets {
    /// History expires this many idle delays late.
    private static final int IDLE_DELAYS_PER_HISTORY_READ = 5;

    private final Environment environment;
    private final ReplicaStore replicas;
    private final CompactionConfig config;
    private final KeyTablet.Context tabletContext;
    private final RowsetReplacer replacer;
    private final KeyResolver resolver;
    private final KeyCompactor compactor;
    private final HistoryReader histories;

    private final Map<Replica, KeyTablet> tablets = new LinkedHashMap<>();
    private final Set<KeyTablet> changedTablets = new LinkedHashSet<>();

    /// The passes of one purge must erase the same rows, or else they would never end while loads continue.
    private final Map<KeyTablet, ReadKeyHistory.Response> purgeHistories = new LinkedHashMap<>();

    private boolean isEnabled;
    private long nextHistoryNanos;

    public KeyTablets(
            NodeContext context,
            ReplicaStore replicas,
            RowsetVerifier verifier,
            CompactionConfig config,
            MergerPool mergers) {
        environment = context.environment();
        this.replicas = replicas;
        this.config = config;
        KeyMemory memory = KeyMemory.of(environment.memory().getPool(MemoryShare.KEY_TABLES));
        tabletContext = new KeyTablet.Context(
                environment.scheduler(),
                context.clusterEpoch(),
                config.idleDelay(),
                memory,
                replicas,
                verifier,
                this::requestPass);
        replacer = new RowsetReplacer(
                replicas,
                verifier,
                new KeyRowsetWriter.Resources(mergers, environment.memory().getPool(MemoryShare.COMPACTION), config));
        resolver = new KeyResolver(environment, memory, tablets.values(), this::startMerges);
        compactor = new KeyCompactor(environment, replacer, config);
        histories = new HistoryReader(context, tablet -> {
            requestPass(tablet);
            startMerges(tablet);
        });
        nextHistoryNanos = environment.scheduler().getNanoTime();
        replicas.addListener(this::handleReplicaChange);
    }

    /// Allows or prevents new work. It needs the schemas, which a node has only after reading its assignments.
    public void setEnabled(boolean enabled) {
        isEnabled = enabled;
        replicas.getReplicas().forEach(this::handleReplicaChange);
    }

    /// Returns `snapshot`, which was opened just now, or for a key table one that resolves its keys.
    public TabletSnapshot wrapSnapshot(Replica replica, long version, TabletSnapshot snapshot) {
        KeyTablet tablet = findTablet(replica);
        if (tablet == null) {
            return snapshot;
        }
        tablet.recordRead();
        requestPass(tablet);
        return new KeyTabletSnapshot(tablet, snapshot, tablet.getSegments(), version);
    }

    public void runMaintenance() {
        for (KeyTablet tablet : compactor.startDueMerges()) {
            requestPass(tablet);
        }
        tablets.values().stream().filter(KeyTablet::hasOutdatedBucket).forEach(histories::requestHistory);
        long nowNanos = environment.scheduler().getNanoTime();
        if (nowNanos - nextHistoryNanos >= 0) {
            nextHistoryNanos =
                    nowNanos + IDLE_DELAYS_PER_HISTORY_READ * config.idleDelay().toNanos();
            tablets.values().stream().filter(KeyTablets::hasHistory).forEach(histories::requestHistory);
        }
    }

    public List<Replica> listUnsettledReplicas() {
        return compactor.listUnsettledTablets().stream()
                .map(KeyTablet::getReplica)
                .toList();
    }

    public int getRunningMergeCount() {
        return compactor.getRunningCount();
    }

    public long getCompactedRowCount() {
        return replacer.getWrittenRowCount();
    }

    /// Erases the superseded and reverted rows and the dropped columns of a replica of a key table, and returns
    /// whether it had any.
    ///
    /// @param beforeErasure runs before each rowset is replaced
    /// @param checkActive runs in workers, and throws `TIMEOUT` to end the erasure
    public CompletableFuture<Boolean> purgeRows(Replica replica, Runnable beforeErasure, Runnable checkActive) {
        KeyTablet tablet = requireNonNull(findTablet(replica));
        return histories.readHistory(List.of(tablet)).thenCompose(response -> {
            if (replica.isRemoved()) {
                return CompletableFuture.completedFuture(false);
            }
            ReadKeyHistory.Response history = purgeHistories.merge(
                    tablet, response, (known, read) -> known.purgeIndex() == read.purgeIndex() ? known : read);
            return purgeRowsets(tablet, history, beforeErasure, checkActive);
        });
    }

    private CompletableFuture<Boolean> purgeRowsets(
            KeyTablet tablet, ReadKeyHistory.Response history, Runnable beforeErasure, Runnable checkActive) {
        Replica replica = tablet.getReplica();
        if (replica.getContiguousVersion() < tablet.getStartVersion(history)) {
            // The pass is repeated.
            return CompletableFuture.completedFuture(true);
        }
        // A rowset that is merged meanwhile is still checked, because the merged one has its rows.
        TabletSegments segments = tablet.getSegments();
        FileLease lease = replica.leaseRowsets();
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
        var awaitsMerges = new AtomicBoolean();
        for (KeyRowset input : segments.rowsets()) {
            RowsetReplacer.Rewrite rewrite = (_, output) -> {
                KeyRewrites.History opened = tablet.openHistory(segments, history);
                awaitsMerges.set(!opened.allowsErasure());
                return opened.allowsErasure() && KeyRewrites.purgeRows(input, opened, output, checkActive);
            };
            result = result.thenCompose(hasErased -> replica.isRemoved()
                    ? CompletableFuture.completedFuture(hasErased)
                    : replacer.replaceRowsets(
                                    tablet, List.of(input.rowset()), WorkClass.BACKGROUND, rewrite, beforeErasure)
                            .thenApply(isReplaced -> hasErased || isReplaced));
        }
        return result.whenComplete((_, _) -> lease.close()).thenApply(hasErased -> {
            if (awaitsMerges.get()) {
                // The pass is repeated, once merges have completed the partial rows.
                purgeHistories.remove(tablet);
                histories.requestHistory(tablet);
                requestPass(tablet);
            }
            return hasErased || awaitsMerges.get();
        });
    }

    private @Nullable KeyTablet findTablet(Replica replica) {
        return !replicas.isKeyTablet(replica) || replica.isRemoved()
                ? null
                : tablets.computeIfAbsent(replica, _ -> new KeyTablet(tabletContext, replica));
    }

    private void handleReplicaChange(Replica replica) {
        if (replica.isRemoved()) {
            KeyTablet removed = tablets.remove(replica);
            if (removed != null) {
                // That closes its segments.
                removed.getSegments();
                purgeHistories.remove(removed);
            }
            return;
        }
        KeyTablet tablet = isEnabled && replica.getSegmentCount() > 0 ? findTablet(replica) : null;
        // The store must not change now, and the rest of a batch of publish events comes first.
        if (tablet != null && changedTablets.add(tablet)) {
            environment.scheduler().execute(() -> {
                changedTablets.remove(tablet);
                handleTabletChange(tablet);
            });
        }
    }

    private void handleTabletChange(KeyTablet tablet) {
        compactor.recordChange(tablet);
        if (config.countKeyBacklog(tablet.getReplica()) >= config.activeSegmentCount()) {
            startMerges(tablet);
        }
        if (tablet.isBeingRead() || isPassDue(tablet)) {
            requestPass(tablet);
        }
    }

    /// Returns whether the loads are due for a merge or are large, or a merge or a repair has changed the rowsets.
    private boolean isPassDue(KeyTablet tablet) {
        KeyTablet.Resolution resolution = tablet.findResolution();
        int segmentCount = 0;
        long unresolvedBytes = 0;
        for (Rowset rowset : tablet.getReplica().getRowsets().reversed()) {
            if (resolution == null || rowset.getLoadTransactionId() == null) {
                break;
            }
            segmentCount += rowset.getSegmentCount();
            unresolvedBytes += rowset.getVersions().getMinVersion() > resolution.version() ? rowset.getSizeBytes() : 0;
        }
        return segmentCount == 0
                || segmentCount >= compactor.getLoadSegmentCount()
                || unresolvedBytes >= config.mediumSegmentBytes();
    }

    private void requestPass(KeyTablet tablet) {
        if (isEnabled && tablet.findHistory() == null) {
            histories.requestHistory(tablet);
        } else if (isEnabled) {
            resolver.requestPass(tablet);
        }
    }

    private void startMerges(KeyTablet tablet) {
        if (isEnabled) {
            compactor.startMerges(tablet);
        }
    }

    private static boolean hasHistory(KeyTablet tablet) {
        KeyTablet.Resolution resolution = tablet.findResolution();
        return resolution != null
                && resolution.summaries().stream().anyMatch(summary -> summary.minHistoryVersion() < Long.MAX_VALUE);
    }
}
