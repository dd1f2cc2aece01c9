package io.cinder.coordinator.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.VerifyLogPosition;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.testkit.Simulation;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LeaderHistoryTest {
    private static final ClusterIdentity CLUSTER = new ClusterIdentity(new UUID(7, 7), 0);

    private final InMemoryStore store = new InMemoryStore(
            new Simulation(1).addProcess("coordinator").getEnvironment().disk());
    private final CommandProcessor processor = new CommandProcessor(store);

    @Test
    void containsOnlyEntriesThatEachLeadershipCommitted() {
        applyEntry(2, 11);
        applyEntry(3, 11);
        // Index 4 is Raft's own first entry of the next term.
        applyEntry(5, 22);

        assertAccepted(new CommittedPosition(CLUSTER, 11, 3));
        assertAccepted(new CommittedPosition(CLUSTER, 22, 5));
        assertRefused(new CommittedPosition(CLUSTER, 11, 4));
        assertRefused(new CommittedPosition(CLUSTER, 22, 6));
        assertRefused(new CommittedPosition(CLUSTER, 33, 5));
        assertRefused(new CommittedPosition(new ClusterIdentity(new UUID(8, 8), 0), 22, 5));
    }

    @Test
    void refusesPositionIfStatePredatesFeatureLevelTwo() {
        applyEntry(2, CommandBatch.NO_NONCE);
        assertThat(processor.getLeaderHistory().getNewestPosition()).isNull();
        assertRefused(new CommittedPosition(CLUSTER, 11, 2));
    }

    @Test
    void acceptsPositionBeforeOldestRetainedLeadership() {
        for (int index = 1; index <= LeaderHistory.MAX_LEADERSHIP_COUNT + 1; index++) {
            applyEntry(index, index);
        }
        assertAccepted(new CommittedPosition(CLUSTER, -1, 1));
        assertRefused(new CommittedPosition(CLUSTER, -1, 2));
    }

    private void applyEntry(long logIndex, long leaderNonce) {
        long startIndex = processor.getStore().getLogIndex();
        var batch =
                new CommandBatch(FeatureLevel.LEVEL_2, CLUSTER.clusterId(), 0, 0, List.of(), startIndex, leaderNonce);
        processor.applyEntry(logIndex, batch.encodeEntry());
    }

    private void assertAccepted(CommittedPosition position) {
        assertThat(verifyAfterReload(position).newest())
                .isEqualTo(processor.getLeaderHistory().getNewestPosition());
    }

    private void assertRefused(CommittedPosition position) {
        assertThatThrownBy(() -> verifyAfterReload(position))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_MISMATCH);
    }

    private VerifyLogPosition.Response verifyAfterReload(CommittedPosition position) {
        return new CommandProcessor(store).getLeaderHistory().verifyPosition(new VerifyLogPosition(position));
    }
}
