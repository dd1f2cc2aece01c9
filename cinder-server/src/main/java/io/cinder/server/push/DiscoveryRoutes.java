package io.cinder.server.push;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableComments;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Serves what Doris clients ask before they load: `_schema`, `/api/backends` and `/api/bootstrap`. Thread-safe.
public final class DiscoveryRoutes {
    /// Spans several elections.
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(15);

    record Envelope(int code, String msg, Object data, int count) {}

    record SchemaView(int status, String keysType, List<ColumnView> properties) {}

    record ColumnView(
            String name,
            String type,
            String comment,
            int precision,
            int scale,
            @JsonProperty("aggregation_type") String aggregationType) {}

    record BackendView(
            String ip,
            @JsonProperty("http_port") int httpPort,
            @JsonProperty("is_alive") boolean alive) {}

    private final MetadataClient metadata;

    public DiscoveryRoutes(MetadataClient metadata) {
        this.metadata = metadata;
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.GET, "/api/{database}/{table}/_schema", this::sendSchema);
        router.addRoute(HttpMethod.GET, "/api/backends", this::sendBackends);
        router.addPublicRoute("/api/bootstrap", exchange -> sendData(exchange, Map.of()));
    }

    private void sendSchema(HttpExchange exchange) {
        String databaseName = exchange.getPathParameter("database");
        String tableName = exchange.getPathParameter("table");
        exchange.getAccount().checkAnyPrivilege(databaseName, tableName);
        TableDefinition table =
                takeSnapshot().catalog().getTable(databaseName, tableName).definition();
        List<ColumnView> columns = table.schema().getVisibleColumns().stream()
                .map(column -> describeColumn(table, column))
                .toList();
        sendData(exchange, new SchemaView(200, table.schema().isKeyTable() ? "UNIQUE_KEYS" : "DUP_KEYS", columns));
    }

    private void sendBackends(HttpExchange exchange) {
        boolean onlyAlive = exchange.findQueryParameter("is_alive")
                .map(Boolean::parseBoolean)
                .orElse(false);
        var _ = takeSnapshot();
        List<BackendView> backends = metadata.getCachedNodes().stream()
                .filter(node -> node.membership() == NodeMembership.ACTIVE)
                .map(node -> new BackendView(node.address().host(), node.httpPort(), node.state() == NodeState.ALIVE))
                .filter(backend -> backend.alive() || !onlyAlive)
                .toList();
        sendData(exchange, Map.of("backends", backends));
    }

    private ClusterSnapshot takeSnapshot() {
        return Futures.awaitResult(metadata.takeSnapshot(List.of(), SNAPSHOT_TIMEOUT));
    }

    private static ColumnView describeColumn(TableDefinition table, Column column) {
        DataType type = column.type();
        String comment = table.properties().getOrDefault(TableComments.getColumnKey(column.id()), "");
        return new ColumnView(column.name(), type.kind().name(), comment, type.precision(), type.scale(), "");
    }

    private static void sendData(HttpExchange exchange, Object data) {
        exchange.sendJson(200, new Envelope(0, "success", data, 0));
    }
}
