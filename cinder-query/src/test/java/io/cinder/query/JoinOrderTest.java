package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JoinOrderTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @BeforeEach
    void createTables() {
        createTable("stores", 10);
        createTable("items", 50);
        createTable("sales", 1_000);
    }

    @Test
    void streamsFactTableInEveryWrittenOrder() {
        for (List<String> tables : Collections2.permutations(List.of("stores", "items", "sales"))) {
            assertJoin(
                    String.join(", ", tables)
                            + " WHERE sales.store = stores.id AND sales.item = items.id AND items.id < 5",
                    100,
                    "sales",
                    "items",
                    "stores");
        }
    }

    @Test
    void holdsSmallerSideOfOuterJoin() {
        assertJoin("stores LEFT JOIN sales ON stores.id = sales.store + 5", 505, "sales", "stores");
        assertJoin("stores RIGHT JOIN sales ON stores.id = sales.store + 5", 1_000, "sales", "stores");
    }

    @Test
    void holdsResultOfHashKeyLookup() {
        assertJoin("sales JOIN items ON sales.item = items.id WHERE sales.id = 7", 1, "items", "sales");
    }

    @Test
    void findsKeyOnlyIfEveryOperandOfOrHasIt() {
        String from = "items i, sales s WHERE (s.item = i.id AND s.id < 3) OR (i.id = s.item AND i.id = 9)";
        assertJoin(from, 23, "sales", "items");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM " + from + " OR s.id = 500"))
                .containsExactly("73");
    }

    @Test
    void keepsEqualityWhoseOperandSpansTwoTables() {
        assertJoin(
                "sales, stores, items WHERE sales.store = stores.id AND sales.item = items.id AND sales.id + stores.id = items.item AND items.id < 5",
                1,
                "sales",
                "items",
                "stores");
    }

    private void assertJoin(String from, int rowCount, String... tableOrder) {
        String sql = "SELECT COUNT(*) FROM " + from;
        assertThat(cluster.queryRows(sql)).as(sql).containsExactly(String.valueOf(rowCount));
        assertThat(cluster.queryRows("EXPLAIN " + sql))
                .as(sql)
                .noneMatch(line -> line.contains("Join keys=[]"))
                .filteredOn(line -> line.contains("Gather"))
                .map(line -> line.replaceAll(".*table=db\\.(\\w+).*", "$1"))
                .containsExactly(tableOrder);
    }

    private void createTable(String name, int rowCount) {
        cluster.tables.createTable(
                "CREATE TABLE %s (id INT, store INT, item INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2"
                        .formatted(name));
        cluster.tables.loadRows(
                name,
                LongStream.range(0, rowCount)
                        .mapToObj(id -> List.of(id, id % 10, id % 50))
                        .toList());
    }
}
