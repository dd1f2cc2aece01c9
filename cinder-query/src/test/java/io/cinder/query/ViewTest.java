package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ViewTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    ViewTest() {
        createTable("id INT", List.of(List.of(1L), List.of(2L), List.of(3L)));
    }

    @Test
    void prunesThroughNestedViews() {
        cluster.tables.createView("inner_view", "SELECT id, id * 2 FROM t WHERE id > 1", "id", "id * 2");
        cluster.tables.createView("v", "SELECT id, `id * 2` doubled FROM inner_view", "id", "doubled");

        assertThat(cluster.queryRows("SELECT V.doubled FROM db.v WHERE id = 2")).containsExactly("4");
        assertThat(cluster.queryRows("SELECT V.doubled FROM db.v WHERE id = 3")).containsExactly("6");
        assertThat(cluster.queryRows("SELECT db.v.*, db.v.id FROM db.v WHERE db.v.id = 3"))
                .containsExactly("3|6|3");
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM v WHERE id = 2").getFirst())
                .endsWith("tablets=1");
    }

    @Test
    void usesNewDefinitionWhileCatalogIsCached() {
        cluster.tables.createView("v", "SELECT 1 id", "id");
        assertThat(cluster.queryRows("SELECT * FROM v")).containsExactly("1");

        cluster.tables.createView("v", "SELECT 1 + 1 id", "id");
        assertThat(cluster.queryRows("SELECT * FROM v")).containsExactly("2");
    }

    @Test
    void keepsColumnsOfStarWhenTableGainsOne() {
        cluster.tables.createView("v", "SELECT * FROM t", "id");
        createTable("id INT, secret INT", List.of(List.of(7L, 8L)));

        assertThat(cluster.queryRows("SELECT * FROM v")).containsExactly("7");
    }

    @Test
    void hidesCommonTablesOfOuterQuery() {
        cluster.tables.createView("v", "SELECT MAX(id) id FROM t", "id");

        assertThat(cluster.queryRows("WITH t AS (SELECT 9 id) SELECT * FROM v, t"))
                .containsExactly("3|9");
    }

    @Test
    void refusesCycleAndExponentialExpansion() {
        cluster.tables.createView("a", "SELECT id FROM b", "id");
        cluster.tables.createView("b", "SELECT id FROM a", "id");
        for (int index = 0; index < 40; index++) {
            cluster.tables.createView(
                    "v" + index,
                    "SELECT x.id FROM %1$s x, %1$s y".formatted(index == 0 ? "t" : "v" + (index - 1)),
                    "id");
        }

        assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM a")).hasMessage("View 'a' refers to itself");
        assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM v39")).hasMessageContaining("maxNodeCount");
    }

    private void createTable(String columns, List<List<Long>> rows) {
        cluster.tables.createTable(
                "CREATE TABLE t (%s) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 4".formatted(columns));
        cluster.tables.loadRows("t", rows);
    }
}
