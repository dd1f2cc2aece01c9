package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowReceiverTest {
    private static final int ROW_COUNT = 20_000;
    private static final int PUSH_COUNT = 4;
    private static final String BODY = ("x".repeat(99) + "\n").repeat(ROW_COUNT);

    @Test
    void namesNodeWithSlowUploadsUntilOneIsQuickAndLoadsEveryBatch() throws IOException {
        try (TestCluster cluster = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
        })) {
            String database = cluster.createDatabase("CREATE TABLE notes (note VARCHAR(100))");
            var pushCount = new AtomicInteger();
            Supplier<RawRequest> createPush =
                    () -> Batches.createPush(database, "notes", "push-" + pushCount.incrementAndGet(), BODY);
            String entry = cluster.getNodes().getFirst().getHttpUrl().getAuthority() + "=1,";
            BooleanSupplier isAvoided =
                    () -> (cluster.sendRequest(1, RawRequest.ofSql(database, "SELECT 1"))
                                            .slowNodes() + ",")
                            .contains(entry);

            // The other nodes learn of it with a later heartbeat.
            Waits.waitUntil("the node with slow uploads is named", TestCluster.TIMEOUT, () -> {
                Stream.generate(createPush)
                        .limit(PUSH_COUNT)
                        .map(push ->
                                CompletableFuture.runAsync(() -> sendSlowly(cluster, push), Thread::startVirtualThread))
                        .toList()
                        .forEach(CompletableFuture::join);
                return isAvoided.getAsBoolean();
            });
            for (int index = 0; index < PUSH_COUNT; index++) {
                cluster.sendRequest(0, createPush.get()).requireSuccess("A quick push");
            }
            Waits.waitUntil("the quick uploads end that", TestCluster.TIMEOUT, () -> !isAvoided.getAsBoolean());

            assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM notes"))
                    .containsExactly(String.valueOf(pushCount.get() * ROW_COUNT));
        }
    }

    private static void sendSlowly(TestCluster cluster, RawRequest push) {
        cluster.getNodes()
                .getFirst()
                .getHttpClient()
                .sendSlowly(push, Duration.ofSeconds(2), TestCluster.TIMEOUT)
                .requireSuccess("A slow push");
    }
}
