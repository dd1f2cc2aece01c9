package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PollPagingTest {
    private static final int PAGE_SIZE = 10;

    private final CoordinatorFixture cluster = new CoordinatorFixture(3, CoordinatorFixture.createConfig(PAGE_SIZE));

    @Test
    void returnsEachCommitOfBacklogOnceInSeveralPages() {
        TableDescriptor table = cluster.createTable("sales", 1);
        long cursor = cluster.group.getLastIndex();
        List<TransactionId> expectedIds = Stream.generate(
                        () -> cluster.commitLoad(table, null, 0).transactionId())
                .limit(3 * PAGE_SIZE)
                .toList();
        long lastIndex = cluster.group.getLastIndex();

        List<PublishEvent> events = new ArrayList<>();
        while (cursor < lastIndex) {
            var page = (PollPublishes.Events)
                    cluster.simulation.await(cluster.nodes.getFirst().pollFollower(cursor));
            assertThat(page.events()).hasSizeLessThanOrEqualTo(PAGE_SIZE);
            events.addAll(page.events());
            cursor = page.throughIndex();
        }
        assertThat(events)
                .filteredOn(PublishEvent.TransactionCommitted.class::isInstance)
                .map(event -> ((PublishEvent.TransactionCommitted) event).transactionId())
                .isEqualTo(expectedIds);
    }
}
