package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.replica.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Runs the [ResolutionPass]es of a node in short steps, so that a long one delays no other. It belongs to the event
/// loop.
final class KeyResolver {
    /// Each holds cursors and leases files.
    private static final int MAX_OPEN_PASS_COUNT = 16;

    private final Environment environment;
    private final KeyMemory memory;
    private final Collection<KeyTablet> tablets;
    private final Consumer<KeyTablet> onResolved;

    private final LinkedHashSet<KeyTablet> requested = new LinkedHashSet<>();
    private final Set<KeyTablet> resolving = new HashSet<>();

    /// @param tablets a view of all of the node
    KeyResolver(
            Environment environment, KeyMemory memory, Collection<KeyTablet> tablets, Consumer<KeyTablet> onResolved) {
        this.environment = environment;
        this.memory = memory;
        this.tablets = tablets;
        this.onResolved = onResolved;
    }

    /// Starts a pass of `tablet` soon, or after its running one, if it needs one.
    void requestPass(KeyTablet tablet) {
        if (!requested.contains(tablet) && tablet.needsPass()) {
            requested.add(tablet);
            startPasses();
        }
    }

    private void startPasses() {
        List<Pass> started = new ArrayList<>();
        for (var iterator = requested.iterator(); iterator.hasNext() && resolving.size() < MAX_OPEN_PASS_COUNT; ) {
            KeyTablet tablet = iterator.next();
            if (!resolving.contains(tablet)) {
                iterator.remove();
                if (tablet.needsPass()) {
                    resolving.add(tablet);
                    started.add(new Pass(tablet));
                }
            }
        }
        started.forEach(this::continuePass);
    }

    private void continuePass(Pass pass) {
        submitStep(
                pass,
                pass::planJoins,
                joins -> {
                    pass.runningJoinCount = joins.size();
                    joins.forEach(join -> continueJoin(pass, join));
                    if (joins.isEmpty()) {
                        finishPass(pass);
                    }
                },
                () -> finishPass(pass));
    }

    private void continueJoin(Pass pass, KeyJoin join) {
        Runnable endJoin = () -> {
            if (--pass.runningJoinCount > 0) {
                return;
            }
            if (pass.isAborted) {
                finishPass(pass);
            } else {
                continuePass(pass);
            }
        };
        submitStep(
                pass,
                join::runStep,
                isFinished -> {
                    limitMemory(pass);
                    if (isFinished || !pass.derivesVectors) {
                        endJoin.run();
                    } else {
                        continueJoin(pass, join);
                    }
                },
                endJoin);
    }

    /// @param onAbort runs instead of `onResult` once a step of the pass has failed or its replica is gone
    private <T> void submitStep(Pass pass, Callable<T> step, Consumer<T> onResult, Runnable onAbort) {
        Replica replica = pass.tablet.getReplica();
        Futures.addCallback(
                replica.selectDisk().submitTask(WorkClass.KEY_INDEX, step),
                environment.scheduler(),
                result -> {
                    pass.isAborted |= replica.isRemoved();
                    if (pass.isAborted) {
                        onAbort.run();
                    } else {
                        onResult.accept(result);
                    }
                },
                failure -> {
                    pass.isAborted = true;
                    pass.tablet.reportDamage(pass.segments, failure);
                    onAbort.run();
                });
    }

    private void finishPass(Pass pass) {
        pass.lease.close();
        resolving.remove(pass.tablet);
        if (pass.result != null) {
            pass.tablet.setResolution(pass.result);
        }
        onResolved.accept(pass.tablet);
        startPasses();
    }

    /// Above the limit, all vectors lose their logs. If that is not enough, the tablet of `pass` loses its vectors.
    private void limitMemory(Pass pass) {
        if (memory.getFreeVectorBytes() >= 0) {
            return;
        }
        for (KeyTablet tablet : tablets) {
            tablet.getSegments().listOpenSegments().forEach(KeySegment::trimVector);
        }
        if (memory.getFreeVectorBytes() < memory.vectors().getLimitBytes() / 8) {
            pass.derivesVectors = false;
            pass.segments.listOpenSegments().forEach(segment -> segment.setVector(null));
        }
    }

    /// The event loop creates it, and shares it with one call of [#planJoins] at a time.
    private final class Pass {
        final KeyTablet tablet;
        final TabletSegments segments;
        final FileLease lease;
        final long version;
        final TransactionSet reverts;
        final KeyBucket bucket;

        boolean derivesVectors = true;
        boolean isAborted;
        int runningJoinCount;
        KeyTablet.@Nullable Resolution result;

        @Nullable
        KeyView view;

        @Nullable
        ResolutionPass joins;

        Pass(KeyTablet tablet) {
            this.tablet = tablet;
            segments = tablet.getSegments();
            lease = tablet.getReplica().leaseRowsets();
            version = tablet.getReplica().getContiguousVersion();
            reverts = requireNonNull(tablet.findReverts());
            bucket = tablet.getBucket();
        }

        /// Returns the next joins. If there are none, it sets the result.
        List<KeyJoin> planJoins() {
            if (view == null) {
                List<KeySegment> opened = segments.openSegments(version);
                view = tablet.createView(opened, version, reverts, bucket);
                joins = fitsMemory(view) ? new ResolutionPass(view, opened) : null;
            }
            List<KeyJoin> next = derivesVectors && joins != null ? joins.startNextJoins() : List.of();
            if (!next.isEmpty()) {
                return next;
            }
            KeyView finished = view;
            List<RowsetSummary> summaries = segments.listByVersion().stream()
                    .filter(entry -> entry.rowset().getVersions().getMaxVersion() <= version)
                    .map(entry -> RowsetSummary.compute(entry, finished))
                    .toList();
            result = new KeyTablet.Resolution(segments, version, reverts, bucket, summaries);
            return List.of();
        }

        /// A tablet without vectors gets them only if there is room to spare, so that it does not lose them again.
        private boolean fitsMemory(KeyView passView) {
            long rowCount = 0;
            for (KeyView.Source source : passView.getSources()) {
                if (source.segment().getVector() != null) {
                    return true;
                }
                rowCount += source.segment().getRowCount();
            }
            return rowCount / Byte.SIZE
                    <= memory.getFreeVectorBytes() - memory.vectors().getLimitBytes() / 4;
        }
    }
}
