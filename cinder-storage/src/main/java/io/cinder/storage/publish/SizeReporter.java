package io.cinder.storage.publish;

import io.cinder.protocol.membership.Heartbeat;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/// Collects the replicas whose size the leader does not know yet. It belongs to the event loop.
final class SizeReporter {
    /// Spreads the full reports after an election: 4,000 replicas take 16 s.
    private static final int MAX_REPORTED_COUNT = 128;

    private final ReplicaStore replicas;
    private final SequencedSet<Replica> changedReplicas = new LinkedHashSet<>();
    private final List<Replica> unacknowledgedReplicas = new ArrayList<>();
    private long fullReportSequenceNumber;
    /// How many of the first `changedReplicas` the full report still lacks; negative once it is complete.
    private long remainingCount;

    SizeReporter(ReplicaStore replicas) {
        this.replicas = replicas;
        replicas.addListener(changedReplicas::add);
    }

    /// The previous report must have been answered or have failed.
    Heartbeat.SizeReport createReport(long sequenceNumber) {
        if (fullReportSequenceNumber == 0) {
            fullReportSequenceNumber = sequenceNumber;
            changedReplicas.addAll(replicas.getReplicas());
            remainingCount = changedReplicas.size();
        }
        unacknowledgedReplicas.clear();
        while (unacknowledgedReplicas.size() < MAX_REPORTED_COUNT && !changedReplicas.isEmpty()) {
            Replica replica = changedReplicas.removeFirst();
            remainingCount--;
            // The growth of a replica that is catching up is not a write rate.
            if ((replica.getSizeBytes() > 0 || replica.getDiscardedVersion() > 0) && !replica.hasGap()) {
                unacknowledgedReplicas.add(replica);
            }
        }
        return new Heartbeat.SizeReport(
                remainingCount > 0 ? 0 : fullReportSequenceNumber,
                unacknowledgedReplicas.stream()
                        .map(replica -> new Heartbeat.ReplicaSize(
                                replica.getTabletId(), replica.getSizeBytes(), replica.findLiveSize()))
                        .toList());
    }

    void repeatLastReport() {
        unacknowledgedReplicas.forEach(changedReplicas::addFirst);
        remainingCount += unacknowledgedReplicas.size();
    }

    void startFullReport() {
        fullReportSequenceNumber = 0;
    }
}
