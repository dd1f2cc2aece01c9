package io.cinder.bench.verify;

import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// Gives a storage policy to each table that the other clients create, unless it has a key.
record TieringWorkload(VerifyContext context, String policyName) implements Workload {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long IDLE_MILLIS = 2_000;

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        clients.startTask(() -> {
            while (context.isRunning()) {
                RawResponse tables = sendStatement("SHOW TABLES", random);
                if (tables.hasSucceeded()) {
                    // The next round repeats a statement that a fault has failed.
                    tables.parseJson()
                            .path("rows")
                            .forEach(row -> sendStatement(
                                    "ALTER TABLE `%s` SET ('storage_policy' = '%s')"
                                            .formatted(row.get(0).asText(), policyName),
                                    random));
                }
                context.sleepBetweenRequests(IDLE_MILLIS);
            }
        });
    }

    private RawResponse sendStatement(String sql, RandomGenerator random) {
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size()))
                .httpClient()
                .sendRequest(RawRequest.ofSql(VerifyBatch.DATABASE, sql), TIMEOUT);
    }
}
