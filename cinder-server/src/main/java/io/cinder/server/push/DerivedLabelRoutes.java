package io.cinder.server.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.Router;
import io.cinder.server.sql.StatementService;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/// Serves what `cinder load` asks about one table before it pushes a file. Thread-safe.
public final class DerivedLabelRoutes {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_LABEL_COUNT = 1_024;

    /// @param committedLabels those of the request that this table has committed, as opposed to another of its database
    record LabelView(
            String clusterId, long tableId, int featureLevel, List<String> formerNames, List<String> committedLabels) {}

    private final Loader loader;

    public DerivedLabelRoutes(Loader loader) {
        this.loader = loader;
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.POST, "/api/{database}/{table}/_labels", this::sendLabels);
    }

    private void sendLabels(HttpExchange exchange) {
        String databaseName = exchange.getPathParameter("database");
        String tableName = exchange.getPathParameter("table");
        exchange.getAccount().checkAnyPrivilege(databaseName, tableName);
        List<Label> labels = StatementService.decodeText(exchange.getBody())
                .lines()
                .limit(MAX_LABEL_COUNT + 1)
                .map(Label::parse)
                .toList();
        if (labels.size() > MAX_LABEL_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED, "A request may name at most %d labels".formatted(MAX_LABEL_COUNT));
        }
        Catalog catalog = Futures.awaitResult(loader.node().metadata().takeSnapshot(List.of(), LOOKUP_TIMEOUT))
                .catalog();
        TableDescriptor table = catalog.getTable(databaseName, tableName);
        List<String> committedLabels = labels.stream()
                .gather(Gatherers.mapConcurrent(16, label -> Optional.of(label).filter(_ -> isCommitted(table, label))))
                .flatMap(Optional::stream)
                .map(Label::text)
                .toList();
        exchange.sendJson(
                200,
                new LabelView(
                        readClusterId(),
                        table.id().value(),
                        catalog.featureLevel(),
                        table.definition().listFormerNames(),
                        committedLabels));
    }

    private String readClusterId() {
        return Futures.awaitResult(Futures.callOnEventLoop(
                loader.node().environment().scheduler(),
                () -> CompletableFuture.completedFuture(String.valueOf(
                        loader.node().coordinator().getPositionTracker().getClusterId()))));
    }

    private boolean isCommitted(TableDescriptor table, Label label) {
        var request = new GetLabelState(table.databaseId(), label, table.id());
        CommittedLoad load = Futures.awaitResult(Futures.callOnEventLoop(
                        loader.node().environment().scheduler(),
                        () -> loader.node().coordinator().call(request, LOOKUP_TIMEOUT)))
                .load();
        return load != null && load.tableId().equals(table.id());
    }
}
