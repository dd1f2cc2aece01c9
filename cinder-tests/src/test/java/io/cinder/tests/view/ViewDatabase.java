package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/// A database whose queries are compared with the answers of their base tables.
record ViewDatabase(TestCluster cluster, String name) {
    static ViewDatabase create(TestCluster cluster, String... statements) {
        return new ViewDatabase(cluster, cluster.createDatabase(statements));
    }

    void executeSql(String sql) {
        cluster.getClient().executeStatement(name, sql);
    }

    /// Returns the response, also if it is an error.
    String sendSql(String sql) {
        return cluster.sendRequest(0, RawRequest.ofSql(name, sql)).body();
    }

    void pushRows(String table, String label, String csv) {
        cluster.getClient().pushBatch(Push.ofText(name, table, label, csv));
    }

    String explainQuery(String sql) {
        return String.join("\n", cluster.queryRows(name, "EXPLAIN " + sql));
    }

    void flushViews() {
        cluster.queryRows(name, "SHOW MATERIALIZED VIEWS")
                .forEach(row -> executeSql("FLUSH MATERIALIZED VIEW " + row.substring(0, row.indexOf('|'))));
    }

    void waitUntilComplete() {
        Waits.waitUntil("the views are complete", TestCluster.TIMEOUT, this::isComplete);
    }

    boolean isComplete() {
        return cluster.queryRows(name, "SHOW MATERIALIZED VIEWS WHERE State <> 'COMPLETE'")
                .isEmpty();
    }

    /// Requires the same rows and column types with and without the rewrite, and returns the rows.
    List<String> compareQuery(String sql) {
        JsonNode rewritten = runQuery(sql, true);
        JsonNode expected = runQuery(sql, false);
        assertThat(rewritten.get("columns")).as(sql).isNotNull().isEqualTo(expected.get("columns"));
        assertThat(sortRows(rewritten)).as(() -> sql + "\n" + explainQuery(sql)).isEqualTo(sortRows(expected));
        return sortRows(rewritten);
    }

    /// Like [#compareQuery], and requires that `view` alone answers it.
    List<String> queryView(String view, String sql) {
        assertThat(explainQuery(sql).lines()).as(sql).contains("Materialized view '%s' is used".formatted(view));
        return compareQuery(sql);
    }

    private JsonNode runQuery(String sql, boolean readsViews) {
        String target = "/api/sql?database=%s&enable_materialized_view_rewrite=%b".formatted(name, readsViews);
        return cluster.sendRequest(1, new RawRequest("POST", target, Map.of(), StandardCharsets.UTF_8.encode(sql)))
                .requireSuccess(sql)
                .parseJson();
    }

    private static List<String> sortRows(JsonNode result) {
        return Streams.stream(result.get("rows"))
                .map(row -> Streams.stream(row).map(JsonNode::asText).collect(Collectors.joining("|")))
                .sorted()
                .toList();
    }
}
