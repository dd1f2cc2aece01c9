package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailedEntryPollTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);

    @Test
    void refusesWaitingAndNewPollsAfterFailedEntry() {
        TableDescriptor table = cluster.createTable("sales", 1);
        CommitTransaction commit = cluster.prepareLoad(table, "batch", 0);
        ScriptedNode node = cluster.nodes.getFirst();
        long cursor = cluster.group.getLastIndex();
        CompletableFuture<PollPublishes.Response> waitingPoll = node.pollFollower(cursor);
        cluster.advanceSeconds(1);

        ((InMemoryStore) cluster.group.members.getLast().store()).corruptKeyspace(Keyspace.LABELS);
        cluster.call(commit);

        for (var poll : List.of(waitingPoll, node.pollFollower(cursor))) {
            assertThatThrownBy(() -> cluster.simulation.await(poll))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);
        }
    }
}
