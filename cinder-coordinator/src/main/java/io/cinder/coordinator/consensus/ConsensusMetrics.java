package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.jspecify.annotations.Nullable;

/// The metrics of the replicated log. The event loop updates them.
final class ConsensusMetrics {
    private final Gauge leader;
    private final Gauge term;
    private final Gauge commitIndex;
    private final Gauge snapshotIndex;
    private final Counter diskFailures;

    ConsensusMetrics(PrometheusRegistry registry) {
        leader = registerGauge(registry, "cinder_raft_leader", "1 if this coordinator leads");
        term = registerGauge(registry, "cinder_raft_term", "The term, which increases with each election");
        commitIndex = registerGauge(registry, "cinder_raft_commit_index", "The last entry known to be committed");
        snapshotIndex = registerGauge(registry, "cinder_raft_snapshot_index", "The last entry in the snapshot");
        diskFailures = Counter.builder()
                .name("cinder_raft_disk_failures_total")
                .help("Disk failures after which this coordinator had to join its group again")
                .withoutExemplars()
                .register(registry);
    }

    void updateGauges(@Nullable RaftSession session) {
        leader.set(session != null && session.isLeader() ? 1 : 0);
        if (session != null) {
            RaftNodeAdapter node = session.getNode();
            term.set(node.getTerm());
            commitIndex.set((double) node.getCommitIndex());
            snapshotIndex.set((double) node.getSnapshotIndex());
        }
    }

    void countDiskFailure() {
        diskFailures.inc();
    }

    private static Gauge registerGauge(PrometheusRegistry registry, String name, String help) {
        return Gauge.builder().name(name).help(help).withoutExemplars().register(registry);
    }
}
