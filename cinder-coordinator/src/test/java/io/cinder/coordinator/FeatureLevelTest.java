package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.FinalizeUpgrade;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.transport.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    private static final FinalizeUpgrade FINALIZE = new FinalizeUpgrade(FeatureLevel.LEVEL_2);

    private final CoordinatorFixture cluster =
            new CoordinatorFixture(3, CoordinatorFixture.CONFIG, FeatureLevel.LEVEL_1);
    private final List<Address> members = new ArrayList<>(cluster.group.getAddresses());

    @BeforeEach
    void serveMemberList() {
        cluster.serveMemberList(members);
    }

    @Test
    void sendsRaisedLevelToNodesWithCachedCatalog() {
        var cached = cluster.call(new ReadSnapshot(0, 0, List.of())).catalog();
        assertThat(cached.featureLevel()).isEqualTo(1);

        cluster.call(FINALIZE);
        cluster.group.electReloadedLeader();

        assertThat(cluster.call(new ReadSnapshot(cached.version(), 0, List.of()))
                        .catalog()
                        .featureLevel())
                .isEqualTo(2);
    }

    @Test
    void refusesToFinalizeWhileNodeReportsNoLevel() {
        cluster.nodes.getLast().supportedFeatureLevel = 0;
        cluster.nodes.getLast().restart();
        cluster.advanceSeconds(1);

        assertThatThrownBy(() -> cluster.call(FINALIZE)).hasMessageContaining("featureLevel=2: node node-3.");
    }

    @Test
    void refusesToFinalizeWhileCoordinatorReportsNoLevel() {
        members.add(cluster.simulation.addProcess("released").getAddress());

        assertThatThrownBy(() -> cluster.call(FINALIZE)).hasMessageContaining("featureLevel=2: coordinator released.");
    }

    @Test
    void refusesNodeWithoutLevelAfterFinalizing() {
        cluster.call(FINALIZE);

        cluster.assertRefused(
                new RegisterNode(cluster.createRequestId(), null, "node-9", new Address("node-9", 1), 2, "rack", 0, 0),
                ErrorCode.UNSUPPORTED_FORMAT_VERSION);
    }
}
