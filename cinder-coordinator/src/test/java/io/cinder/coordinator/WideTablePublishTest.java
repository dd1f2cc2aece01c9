package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.transaction.CreatePartitions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WideTablePublishTest {
    private static final int MAX_RESPONSE_BYTES = 8 << 20;
    private static final Map<String, String> LONG_COMMENT = Map.of("comment", "x".repeat(1_000_000));

    private final CoordinatorFixture cluster = new CoordinatorFixture(3, CoordinatorConfig.DEFAULT);
    private final ScriptedNode node = cluster.nodes.getFirst();

    @Test
    void sendsDefinitionOnceForAllNewPartitions() {
        TableDescriptor table = cluster.createTable(CoordinatorFixture.defineTable("sales", 1, LONG_COMMENT));
        TransactionId transactionId =
                cluster.beginLoad(cluster.createBegin(table, null)).transactionId();
        long cursor = cluster.group.getLastIndex();
        cluster.call(new CreatePartitions(
                transactionId,
                LongStream.range(0, 20).map(TimeUnit.DAYS::toMicros).boxed().toList()));

        List<PublishEvent> events = pollEvents(cursor).events();

        assertThat(events.stream()
                        .map(event -> ((PublishEvent.ReplicasAssigned) event)
                                .assignments()
                                .size()))
                .containsExactly(20);
    }

    @Test
    void limitsBytesOfEventsAndOfAssignments() {
        long cursor = cluster.group.getLastIndex();
        for (int index = 0; index < 10; index++) {
            cluster.commitLoad(
                    cluster.createTable(CoordinatorFixture.defineTable("sales_" + index, 1, LONG_COMMENT)), null, 0);
        }

        assertThat(RecordCodec.of(PollPublishes.Events.class).encode(pollEvents(cursor)).length)
                .isLessThan(MAX_RESPONSE_BYTES);
        assertThat(RecordCodec.of(ReadNodeAssignments.Response.class).encode(node.readAssignments()).length)
                .isLessThan(MAX_RESPONSE_BYTES);
    }

    private PollPublishes.Events pollEvents(long cursor) {
        return (PollPublishes.Events) cluster.simulation.await(node.pollFollower(cursor));
    }
}
