package io.cinder.coordinator.publish;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.catalog.TabletVersions;
import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/// Publishes commits, and keeps which transaction has which tablet version. Confined to the event loop.
///
/// Until a majority of replicas has bound a version durably, its record is the only way to tell committed pending
/// data from aborted pending data. The records are on disk; the heap holds the newest ones, and the ranges of
/// all keys, with which scans also skip the store's tombstones.
public final class BindingRecords {
    /// Nodes make versions durable at different times, which leaves many short ranges. Starting a scan costs as much
    /// as skipping this many tombstones.
    private static final int MAX_JOINED_SPAN = 500;

    /// Deletes the records that a majority of every touched tablet no longer needs.
    @TypeId(202)
    record ReleaseBindings(long[] sequenceNumbers) implements Command<Empty> {}

    private final StateStore store;
    private final TabletDirectory tablets;
    private final TabletVersions versions;
    private final PublishFeed feed;
    private final VersionHistory history;
    private final StoredMap<BindingRecord> records;
    private final StoredCounter sequenceNumbers;
    private final RecentBindings recentRecords = new RecentBindings();
    private final RangeSet<Long> retainedRanges = TreeRangeSet.create();

    /// The newest records, which join `retainedRanges` when that is next read. A change to it costs microseconds.
    private long newestStartNumber;

    private long newestEndNumber;
    private long retainedCount;

    public BindingRecords(
            StateStore store,
            HandlerRegistry handlers,
            TabletDirectory tablets,
            TabletVersions versions,
            PublishFeed feed,
            VersionHistory history) {
        this.history = history;
        this.store = store;
        this.tablets = tablets;
        this.versions = versions;
        this.feed = feed;
        records = store.openMap(RecordType.BINDING, BindingRecord.class);
        sequenceNumbers = store.openCounter("bindingSequenceNumber");
        records.forEachValue(this::loadRecord);
        versions.finishRestore();
        handlers.addInternalCommand(ReleaseBindings.class, this::releaseRecords);
        handlers.addLeaderTask(term -> new BindingReleaser(this, tablets, term.getService(HeartbeatTracker.class)));
        handlers.addGauge(
                "binding_records",
                "Commits that a majority of replicas has not yet bound durably",
                () -> retainedCount);
    }

    /// Gives each tablet in `manifests` its next version, stores the bindings, and tells every holder.
    public void publishCommit(TransactionId transactionId, List<TabletManifest> manifests) {
        if (manifests.isEmpty()) {
            return;
        }
        var bindings = new ArrayList<VersionBinding>(manifests.size());
        var placements = new ArrayList<TabletPlacement>(manifests.size());
        var touchedTablets = new ArrayList<TabletState>(manifests.size());
        for (TabletManifest manifest : manifests) {
            TabletState tablet = tablets.findTablet(manifest.tabletId()).orElseThrow();
            bindings.add(new VersionBinding(manifest, versions.assignNextVersion(tablet, manifest)));
            placements.add(tablet.getPlacement());
            touchedTablets.add(tablet);
        }
        history.addChange(touchedTablets);
        long sequenceNumber = sequenceNumbers.incrementAndGet();
        var record = new BindingRecord(sequenceNumber, store.getLogIndex(), transactionId, bindings);
        records.putValue(sequenceNumber, record);
        recentRecords.addRecord(record);
        markRetained(sequenceNumber);
        feed.addCommit(new PackedCommit(transactionId, bindings, placements));
    }

    /// Returns whether a commit to the table through `logIndex` still has its record.
    public boolean hasRecord(TableId tableId, long logIndex) {
        var found = new AtomicBoolean();
        scanRecords(0, record -> {
            found.set(record.commitIndex() <= logIndex
                    && record.bindings().stream()
                            .flatMap(binding ->
                                    tablets.findTablet(binding.manifest().tabletId()).stream())
                            .anyMatch(tablet -> tablet.getTableDescriptor().id().equals(tableId)));
            return !found.get() && record.commitIndex() <= logIndex;
        });
        return found.get();
    }

    /// Visits the retained records from `fromSequenceNumber` on, in commit order, until `visitor` returns false.
    void scanRecords(long fromSequenceNumber, Predicate<BindingRecord> visitor) {
        PeekingIterator<Range<Long>> ranges = Iterators.peekingIterator(getRetainedRanges()
                .subRangeSet(Range.atLeast(fromSequenceNumber))
                .asRanges()
                .iterator());
        while (ranges.hasNext()) {
            Range<Long> range = ranges.next();
            for (long number = range.lowerEndpoint(); number < range.upperEndpoint(); number++) {
                BindingRecord recent = recentRecords.findRecord(number);
                if (recent == null) {
                    if (!scanStore(number, joinNearRanges(range, ranges), visitor)) {
                        return;
                    }
                    break;
                }
                if (!visitor.test(recent)) {
                    return;
                }
            }
        }
    }

    /// Consumes the ranges that one scan should cover together with `first`, and returns their end.
    private static long joinNearRanges(Range<Long> first, PeekingIterator<Range<Long>> laterRanges) {
        long endNumber = first.upperEndpoint();
        while (laterRanges.hasNext() && laterRanges.peek().lowerEndpoint() - first.lowerEndpoint() < MAX_JOINED_SPAN) {
            endNumber = laterRanges.next().upperEndpoint();
        }
        return endNumber;
    }

    /// Returns false if `visitor` did.
    private boolean scanStore(long startNumber, long endNumber, Predicate<BindingRecord> visitor) {
        var continues = new AtomicBoolean(true);
        records.scanValues(startNumber, endNumber, record -> {
            // The scan still sees a record that the running entry has released.
            continues.set(!retainedRanges.contains(record.sequenceNumber()) || visitor.test(record));
            return continues.get();
        });
        return continues.get();
    }

    private void releaseRecords(ReleaseBindings command) {
        long[] numbers = command.sequenceNumbers();
        int startIndex = 0;
        for (int endIndex = 1; endIndex <= numbers.length; endIndex++) {
            if (endIndex == numbers.length || numbers[endIndex] != numbers[endIndex - 1] + 1) {
                releaseRange(Range.closedOpen(numbers[startIndex], numbers[endIndex - 1] + 1));
                startIndex = endIndex;
            }
        }
        versions.writeCheckpoints();
    }

    private void releaseRange(Range<Long> released) {
        for (Range<Long> range : getRetainedRanges().subRangeSet(released).asRanges()) {
            for (long number = range.lowerEndpoint(); number < range.upperEndpoint(); number++) {
                records.deleteValue(number);
                recentRecords.removeRecord(number);
            }
            retainedCount -= range.upperEndpoint() - range.lowerEndpoint();
        }
        retainedRanges.remove(released);
    }

    private void loadRecord(BindingRecord record) {
        markRetained(record.sequenceNumber());
        for (VersionBinding binding : record.bindings()) {
            tablets.findTablet(binding.manifest().tabletId())
                    .ifPresent(tablet -> versions.restoreVersion(
                            tablet,
                            binding.version(),
                            record.commitIndex(),
                            binding.manifest().rowCount()));
        }
    }

    private void markRetained(long sequenceNumber) {
        if (sequenceNumber != newestEndNumber) {
            addNewestRange();
            newestStartNumber = sequenceNumber;
        }
        newestEndNumber = sequenceNumber + 1;
        retainedCount++;
    }

    private RangeSet<Long> getRetainedRanges() {
        addNewestRange();
        return retainedRanges;
    }

    private void addNewestRange() {
        retainedRanges.add(Range.closedOpen(newestStartNumber, newestEndNumber));
        newestStartNumber = newestEndNumber;
    }
}
