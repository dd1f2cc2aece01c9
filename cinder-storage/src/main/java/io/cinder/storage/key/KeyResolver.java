package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.replica.Replica;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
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
    private final Queue<Pass> runnablePasses = new ArrayDeque<>();
    private int runningCount;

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
            dispatchSteps();
        }
    }

    private void dispatchSteps() {
        for (var iterator = requested.iterator(); iterator.hasNext() && resolving.size() < MAX_OPEN_PASS_COUNT; ) {
            KeyTablet tablet = iterator.next();
            if (!resolving.contains(tablet)) {
                iterator.remove();
                if (tablet.needsPass()) {
                    resolving.add(tablet);
                    runnablePasses.add(new Pass(tablet));
                }
            }
        }
        while (!runnablePasses.isEmpty() && runningCount < environment.workers().getParallelism(WorkClass.COPY)) {
            startStep(runnablePasses.remove());
        }
    }

    private void startStep(Pass pass) {
        Replica replica = pass.tablet.getReplica();
        runningCount++;
        Futures.addCallback(
                replica.selectDisk().submitTask(WorkClass.COPY, pass::runStep),
                environment.scheduler(),
                result -> {
                    runningCount--;
                    if (result.isPresent() || replica.isRemoved()) {
                        finishPass(pass, result.orElse(null));
                    } else {
                        limitMemory(pass);
                        runnablePasses.add(pass);
                    }
                    dispatchSteps();
                },
                failure -> {
                    runningCount--;
                    pass.tablet.reportDamage(pass.segments, CinderException.from(failure));
                    finishPass(pass, null);
                    dispatchSteps();
                });
    }

    private void finishPass(Pass pass, KeyTablet.@Nullable Resolution result) {
        pass.lease.close();
        limitMemory(pass);
        resolving.remove(pass.tablet);
        pass.tablet.recordPass(result);
        onResolved.accept(pass.tablet);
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

    /// The event loop creates it, and then it belongs to one worker at a time.
    private final class Pass {
        final KeyTablet tablet;
        final TabletSegments segments;
        final FileLease lease;
        final long version;
        final TransactionSet reverts;

        boolean derivesVectors = true;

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
        }

        Optional<KeyTablet.Resolution> runStep() {
            if (view == null) {
                List<KeySegment> opened = segments.openSegments(version);
                view = tablet.createView(opened, version, reverts);
                joins = fitsMemory(view) ? new ResolutionPass(view, opened) : null;
            }
            if (derivesVectors && joins != null && !joins.runStep()) {
                return Optional.empty();
            }
            KeyView finished = view;
            List<RowsetSummary> summaries = segments.rowsets().stream()
                    .filter(entry -> entry.rowset().getVersions().getMaxVersion() <= version)
                    .sorted(Comparator.comparingLong(
                            entry -> entry.rowset().getVersions().getMinVersion()))
                    .map(entry -> RowsetSummary.compute(entry, finished))
                    .toList();
            return Optional.of(new KeyTablet.Resolution(segments, version, reverts, summaries));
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
