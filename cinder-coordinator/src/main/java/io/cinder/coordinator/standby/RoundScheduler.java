package io.cinder.coordinator.standby;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.FenceSource;
import io.cinder.protocol.standby.RoundId;
import io.cinder.protocol.standby.SourceClient;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Starts the rounds of all standbys and polls their drivers, and fences the sources of forced promotions. Confined to
/// the event loop.
final class RoundScheduler implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(RoundScheduler.class);

    /// Between the starts of two rounds. Each costs the source three reads, and the standby a segment per tablet.
    private static final long ROUND_INTERVAL_MILLIS = 1_000;

    /// A driver answers a poll within 2 s.
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(8);

    private final LeaderContext term;
    private final NodeRegistry nodes;
    private final Standbys standbys;
    private final Set<RoundId> awaitedRounds = new HashSet<>();
    private final Map<DatabaseId, Long> nextStartMillis = new HashMap<>();
    private final Map<DatabaseId, Integer> failureCounts = new HashMap<>();
    private boolean isDraining;

    RoundScheduler(LeaderContext term, NodeRegistry nodes, Standbys standbys) {
        this.term = term;
        this.nodes = nodes;
        this.standbys = standbys;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        List<Command<?>> commands = new ArrayList<>();
        isDraining = false;
        for (Standby standby : standbys.getStandbys()) {
            NodeIncarnation driver = standby.round().driver();
            if (awaitedRounds.contains(standby.getRoundId())) {
                continue;
            }
            if (driver != null) {
                pollDriver(standby, driver);
            } else if (standbys.hasLabelPages(standby)) {
                isDraining = true;
                commands.add(new Standbys.DrainLabels(standby.getRoundId()));
            } else if (logTimeMillis >= nextStartMillis.getOrDefault(standby.databaseId(), 0L)) {
                nextStartMillis.put(standby.databaseId(), logTimeMillis + ROUND_INTERVAL_MILLIS);
                if (standby.phase() == Standby.Phase.FENCING) {
                    fenceSource(standby);
                } else {
                    chooseDriver(standby)
                            .ifPresent(node -> commands.add(new Standbys.BeginRound(standby.getRoundId(), node)));
                }
            }
        }
        return commands;
    }

    @Override
    public boolean hasBacklog() {
        return isDraining;
    }

    /// A node keeps its connections while its rounds succeed.
    private Optional<NodeIncarnation> chooseDriver(Standby standby) {
        List<NodeId> silentIds = term.silentNodeIds().get();
        List<NodeRecord> candidates = nodes.getNodes().stream()
                .filter(node -> node.isAlive() && !silentIds.contains(node.getId()))
                .toList();
        long turn = standby.databaseId().value() + failureCounts.getOrDefault(standby.databaseId(), 0);
        return candidates.isEmpty()
                ? Optional.empty()
                : Optional.of(candidates
                        .get(Math.floorMod(turn, candidates.size()))
                        .descriptor()
                        .incarnation());
    }

    private void pollDriver(Standby standby, NodeIncarnation driver) {
        Address address = nodes.getNode(driver.nodeId()).descriptor().address();
        awaitResult(
                standby,
                term.rpc()
                        .call(
                                address,
                                standbys.describeRound(standby, term.config().assignmentPageSize()),
                                POLL_TIMEOUT));
    }

    private void fenceSource(Standby standby) {
        var fence = new FenceSource(requireNonNull(standby.cursor()).source(), standby.id(), /* force= */ true);
        awaitResult(
                standby,
                new SourceClient(term.environment().scheduler(), term.rpc(), standby.addresses())
                        .callLeader(fence)
                        .thenCompose(
                                _ -> term.batcher().submitCommand(new Standbys.ConfirmFence(standby.getRoundId()))));
    }

    private void awaitResult(Standby standby, CompletableFuture<Empty> result) {
        RoundId round = standby.getRoundId();
        awaitedRounds.add(round);
        Futures.addCallback(
                result.exceptionallyCompose(thrown -> recordFailure(standby, CinderException.from(thrown))),
                term.environment().scheduler(),
                _ -> awaitedRounds.remove(round),
                _ -> awaitedRounds.remove(round));
    }

    private CompletableFuture<Empty> recordFailure(Standby standby, CinderException failure) {
        failureCounts.merge(standby.databaseId(), 1, Integer::sum);
        // No step of a round parses or evaluates a row, so no message quotes one.
        String error = failure.getCode() + ": " + failure.getMessage();
        if (!error.equals(standby.error())) {
            LOG.warn("The standby with databaseId={} failed, and tries again: {}", standby.databaseId(), error);
        } else if (standby.phase() == Standby.Phase.FENCING) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        return term.batcher().submitCommand(new Standbys.RecordFailure(standby.getRoundId(), error));
    }
}
