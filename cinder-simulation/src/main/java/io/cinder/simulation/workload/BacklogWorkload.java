package io.cinder.simulation.workload;

import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.simulation.cluster.ScaledMachine;
import io.cinder.simulation.cluster.SimulatedCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/// The batches that gateways have collected during an outage, which can be loaded several times under new labels.
public final class BacklogWorkload {
    /// Batches have 1 to 50 MB before scaling, and small ones are the most frequent.
    private static final int MIN_ROW_COUNT = 40_000 / ScaledMachine.SCALE;

    private static final int SIZE_SPREAD = 50;

    private final SimulatedCluster cluster;
    private final TableModel table = new TableModel("sales");
    private final int[] rowCounts;
    private final Queue<Payload> unsentPayloads = new ArrayDeque<>();
    private int payloadCount;
    private long unconfirmedRowCount;
    private long confirmedRowCount;
    private int activeGatewayCount;
    private int minGatewayCount;

    public BacklogWorkload(SimulatedCluster cluster, int batchCount) {
        this.cluster = cluster;
        RandomGenerator random = cluster.getSimulation().getRandom();
        rowCounts = random.doubles(batchCount)
                .mapToInt(exponent -> (int) (MIN_ROW_COUNT * Math.pow(SIZE_SPREAD, exponent)))
                .toArray();
    }

    public void createTable() {
        var administrator = new TableAdministrator(cluster);
        var schema = new TableSchema(
                1, Payload.COLUMNS, List.of(3, 1), List.of(0, 1), 2, new Partitioning(2, PartitionUnit.DAY));
        cluster.getSimulation()
                .await(administrator
                        .createDatabase()
                        .thenCompose(_ -> administrator.createTable(table.getName(), schema)));
    }

    /// Starts to push the first `batchCount` batches, `gatewayCount` at a time.
    public void startGateways(int batchCount, int gatewayCount) {
        for (int index = 0; index < batchCount; index++) {
            unsentPayloads.add(new Payload(2L * payloadCount++, rowCounts[index]));
            unconfirmedRowCount += rowCounts[index];
        }
        for (int index = 0; index < gatewayCount; index++) {
            pushNextPayload();
        }
    }

    public long getUnconfirmedRowCount() {
        return unconfirmedRowCount;
    }

    /// Keeps `gatewayCount` gateways busy with extra batches while any of [#startGateways] is unconfirmed.
    public void setMinGatewayCount(int gatewayCount) {
        minGatewayCount = gatewayCount;
    }

    /// Includes the extra batches.
    public long getConfirmedRowCount() {
        return confirmedRowCount;
    }

    private void pushNextPayload() {
        Payload payload = unsentPayloads.poll();
        if (payload != null) {
            pushPayload(payload, /* isExtra= */ false);
        } else if (unconfirmedRowCount > 0 && activeGatewayCount < minGatewayCount) {
            int rowCount = rowCounts[payloadCount % rowCounts.length];
            pushPayload(new Payload(2L * payloadCount++, rowCount), /* isExtra= */ true);
        }
    }

    private void pushPayload(Payload payload, boolean isExtra) {
        activeGatewayCount++;
        Futures.addCallback(
                new BlindGateway(cluster, table, payload).start(),
                cluster.getClientScheduler(),
                _ -> {
                    activeGatewayCount--;
                    confirmedRowCount += payload.rowCount();
                    unconfirmedRowCount -= isExtra ? 0 : payload.rowCount();
                    pushNextPayload();
                },
                Workload::failSimulation);
    }
}
