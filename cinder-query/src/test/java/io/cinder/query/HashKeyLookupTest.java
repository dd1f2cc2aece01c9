package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HashKeyLookupTest {
    private static final int RECEIPT_COUNT = 3_000;

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @Test
    void findsRowsFromBeforeAndAfterTabletsWereShared() throws IOException {
        cluster.tables.createTable(
                "CREATE TABLE t (store INT, receipt BIGINT, region STRING) DUPLICATE KEY (store) DISTRIBUTED BY HASH (region, receipt) BUCKETS 4");
        loadReceipts();
        cluster.tables.shareTablets();
        loadReceipts();
        loadReceipts();

        assertThreeCopiesOfReceipts();
        cluster.tables.mergeSegments();
        assertThreeCopiesOfReceipts();
    }

    private void loadReceipts() {
        cluster.tables.loadRows(
                "t",
                LongStream.range(0, RECEIPT_COUNT)
                        .mapToObj(receipt -> List.<Object>of(receipt % 50, receipt, "r" + receipt % 2))
                        .toList());
    }

    private void assertThreeCopiesOfReceipts() {
        for (int receipt = 0; receipt < RECEIPT_COUNT; receipt += 149) {
            assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE receipt IN (%d, -1) AND region = 'r%d'"
                            .formatted(receipt, receipt % 2)))
                    .containsExactly("3");
        }
    }
}
