package io.cinder.simulation;

import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.fault.FaultSchedule;
import io.cinder.simulation.fault.QuorumLoss;
import io.cinder.simulation.workload.PromiseViolation;
import io.cinder.simulation.workload.PromiseViolation.Promise;
import io.cinder.simulation.workload.Workload;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One seed's run: safety under faults, progress while one node stays paused, then convergence and cleanup.
/// Some seeds repeat these phases after a recovery of the coordinators with data loss.
///
/// After the faults, each of these requirements must be met within 60 s of virtual time:
///
/// - While one node stays paused, every load gets a final answer, the Kafka load catches up, and every other replica
///   can be read.
/// - Once it resumes, and without reads, all gaps close and all moves end; no pending data, open transaction or
///   binding record remains; and all coordinators store the same bytes. Every replica then returns all confirmed rows,
///   and every materialized view covers its table.
///   All rows of tables with a storage policy are remote by then.
/// - Once the database is dropped, every node releases all of its segments, and all memory outside its caches. The
///   object store then has only the files of earlier cluster epochs.
public final class ClusterScenario {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterScenario.class);
    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(20);

    /// Several times the longest timeout and backoff that a fault can leave behind.
    private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int PROGRESS_PUSH_COUNT = 5;
    private static final int SEEDS_PER_RECOVERY = 10;

    /// Coprime to the periods of the other choices, so that rewrites meet each of them.
    private static final int REWRITE_SEED_PERIOD = 7;

    /// What a run did. Two runs of one seed have equal summaries.
    ///
    /// @param traceHash covers the order and time of all events, and the contents of all messages
    /// @param invalidRecordCount the records that a routine load had to skip
    /// @param rewriteCount the rewrites that nodes have committed since their last start
    /// @param remoteFileCount likewise, the files that they have written to an object store
    public record Summary(
            long traceHash,
            Duration virtualTime,
            int faultCount,
            int labelCount,
            int answeredReadCount,
            long invalidRecordCount,
            long rewriteCount,
            long remoteFileCount) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final FaultSchedule faults;
    private int splitBucketCount;
    private final boolean usesTiering;

    ClusterScenario(Simulation simulation) {
        this(simulation, /* favorsRewrites= */ false);
    }

    /// @param favorsRewrites see [Workload]
    ClusterScenario(Simulation simulation, boolean favorsRewrites) {
        this(
                Workload.KEY_CHANGE_SEEDS.contains(simulation.getSeed())
                        ? SimulatedCluster.withSplits(simulation)
                        : favorsRewrites || simulation.getSeed() % REWRITE_SEED_PERIOD < REWRITE_SEED_PERIOD / 2
                                ? SimulatedCluster.withRewrites(simulation)
                                : new SimulatedCluster(simulation),
                favorsRewrites,
                /* usesTiering= */ false);
    }

    /// Returns the scenario in which all tables without a key move their rows to an object store with faults.
    static ClusterScenario withTiering(Simulation simulation) {
        return new ClusterScenario(
                SimulatedCluster.forTiering(simulation),
                /* favorsRewrites= */ simulation.getSeed() % 7 > 1,
                /* usesTiering= */ true);
    }

    /// Returns the scenario with only the base [Workload], and without rewrites.
    static ClusterScenario withBaseWorkload(Simulation simulation) {
        var cluster = new SimulatedCluster(simulation);
        return new ClusterScenario(cluster, new Workload(cluster), /* usesTiering= */ false);
    }

    private ClusterScenario(SimulatedCluster cluster, boolean favorsRewrites, boolean usesTiering) {
        this(cluster, new Workload(cluster, favorsRewrites), usesTiering);
    }

    private ClusterScenario(SimulatedCluster cluster, Workload workload, boolean usesTiering) {
        this.simulation = cluster.getSimulation();
        this.cluster = cluster;
        this.usesTiering = usesTiering;
        this.workload = workload;
        this.faults = new FaultSchedule(cluster);
    }

    /// Runs `seed`, and throws `AssertionError` if a promise or an invariant is violated.
    public static Summary runSeed(long seed) {
        return new ClusterScenario(new Simulation(seed)).runPhases();
    }

    Summary runPhases() {
        cluster.start();
        if (usesTiering) {
            workload.createStoragePolicy();
        }
        workload.createTables();
        runRound(FAULT_PHASE_DURATION);
        if (simulation.getSeed() % SEEDS_PER_RECOVERY == 0) {
            recoverWithDataLoss();
            runRound(FAULT_PHASE_DURATION.dividedBy(4));
        }
        splitBucketCount = workload.countSplitBuckets();
        workload.dropDatabase();
        waitUntilResolved(Promise.BOUNDED, new ConvergenceCheck(cluster)::findRemainingData);
        waitUntilResolved(Promise.BOUNDED, workload::findRemainingObject);
        return new Summary(
                simulation.getTraceHash(),
                Duration.ofNanos(simulation.getNanoTime()),
                faults.getFaultCount(),
                workload.getLabelCount(),
                workload.getAnsweredReadCount(),
                workload.countInvalidRecords(),
                cluster.getNodes().stream()
                        .mapToLong(node -> node.readCounter("cinder_rewrite_tasks", "outcome", "committed"))
                        .sum(),
                cluster.getNodes().stream()
                        .mapToLong(node -> node.readCounter("cinder_remote_tasks", "outcome", "written"))
                        .sum());
    }

    int getSplitBucketCount() {
        return splitBucketCount;
    }

    private void runRound(Duration faultDuration) {
        workload.startClients();
        faults.start();
        simulation.runFor(faultDuration);
        faults.stop();
        workload.stopClients();
        checkProgress();
        checkConvergence();
    }

    private void recoverWithDataLoss() {
        workload.startClients();
        simulation.runFor(cluster.drawDuration(2_000));
        QuorumLoss quorumLoss = faults.startQuorumLoss();
        simulation.runFor(cluster.drawDuration(3_000));
        workload.stopClients();
        waitUntilAnswered(List.of());
        quorumLoss.recoverGroup();
        workload.adoptRecoveredState();
    }

    private void checkProgress() {
        SimulatedProcess pausedProcess = faults.getUnreliableNode().getProcess();
        LOG.info("The faults have ended, and {} stays paused", pausedProcess);
        pausedProcess.pause();
        List<CompletableFuture<?>> pushes = Stream.<CompletableFuture<?>>generate(workload::pushRandomPayload)
                .limit(PROGRESS_PUSH_COUNT)
                .toList();
        waitUntilAnswered(pushes);
        waitUntilResolved(Promise.NO_STALL, workload::findRoutineLoadBacklog);
        waitUntilResolved(Promise.NO_STALL, workload::readAllReplicas);
        LOG.info("Resuming {}", pausedProcess);
        pausedProcess.resume();
    }

    private void checkConvergence() {
        var check = new ConvergenceCheck(cluster);
        waitUntilResolved(Promise.BOUNDED, workload::findUnmovedRows);
        // No read runs before this, so background repair alone must close every gap.
        waitUntilResolved(
                Promise.BOUNDED, () -> faults.getMemberChanges().restoreMember().or(check::findOutstandingWork));
        waitUntilResolved(Promise.DURABLE_AND_VISIBLE, workload::readAllReplicas);
        waitUntilResolved(Promise.DURABLE_AND_VISIBLE, workload::readAlteredTables);
        waitUntilResolved(Promise.DERIVED, workload::findIncompleteView);
        waitUntilResolved(Promise.CORRECTED, workload::findUnerasedRows);
    }

    private void waitUntilAnswered(List<CompletableFuture<?>> pushes) {
        waitUntilResolved(Promise.NO_STALL, () -> {
            long runningCount = workload.getRunningOperationCount()
                    + pushes.stream().filter(push -> !push.isDone()).count();
            return runningCount == 0
                    ? Optional.empty()
                    : Optional.of(runningCount + " operations have no final answer");
        });
    }

    private void waitUntilResolved(Promise promise, Supplier<Optional<String>> problemFinder) {
        long deadlineNanos = simulation.getNanoTime() + PHASE_TIMEOUT.toNanos();
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            if (simulation.getNanoTime() > deadlineNanos) {
                throw new PromiseViolation(
                        promise,
                        "%s, after timeoutSeconds=%d: %s"
                                .formatted(simulation, PHASE_TIMEOUT.toSeconds(), problem.get()));
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }
}
