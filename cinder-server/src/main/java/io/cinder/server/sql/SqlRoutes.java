package io.cinder.server.sql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cinder.core.error.CinderException;
import io.cinder.core.schema.Values;
import io.cinder.query.ResultColumn;
import io.cinder.server.http.HttpErrors;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.ResponseStream;
import io.cinder.server.http.Route;
import io.cinder.server.http.Router;
import io.cinder.server.memory.StatementBudget;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// `POST /api/sql`: runs the body as one statement in a session of its own, and streams the result as JSON.
public final class SqlRoutes {
    private static final JsonFactory JSON =
            JsonFactory.builder().disable(StreamWriteFeature.AUTO_CLOSE_CONTENT).build();

    /// A browser does not give a page the body of an aborted response.
    private static final String ERROR_LINE_PARAMETER = "error_line";

    private static final String TOKEN_PARAMETER = "request_token";

    @FunctionalInterface
    private interface Execution {
        void executeStatement(StatementService.ResultWriter writer) throws IOException;
    }

    private final StatementService statements;
    private final RequestTokens tokens;

    public SqlRoutes(StatementService statements, RequestTokens tokens) {
        this.tokens = tokens;
        this.statements = statements;
    }

    public void registerRoutes(Router router) {
        router.addRoute(HttpMethod.POST, "/api/sql", this::executeRequest).setStarter(this::tryStartRequest);
        tokens.registerRoutes(router);
        new DorisSqlRoutes(statements).registerRoutes(router);
    }

    private void executeRequest(HttpExchange exchange) throws IOException {
        Session session = openSession(statements.getSessions(), exchange);
        answerRequest(exchange, session, writer -> {
            applyParameters(exchange, session);
            statements.executeStatement(session, StatementService.decodeText(exchange.getBody()), writer);
        });
    }

    private @Nullable CompletableFuture<Route.Continuation> tryStartRequest(HttpExchange exchange) {
        // A token can be consumed only once.
        if (exchange.getBody().length > StatementBudget.UNCOUNTED_BYTES
                || exchange.findQueryParameter(TOKEN_PARAMETER).isPresent()) {
            return null;
        }
        Session session = openSession(statements.getSessions(), exchange);
        StatementService.StartedStatement started = tryStartStatement(exchange, session);
        if (started == null) {
            statements.getSessions().closeSession(session);
            return null;
        }
        return started.getCompletion()
                .thenApply(isBuffered -> new Route.Continuation(
                        _ -> answerRequest(exchange, session, started::finishStatement), !isBuffered));
    }

    private StatementService.@Nullable StartedStatement tryStartStatement(HttpExchange exchange, Session session) {
        String sql;
        try {
            applyParameters(exchange, session);
            sql = StatementService.decodeText(exchange.getBody());
        } catch (CinderException _) {
            // The handler reports it.
            return null;
        }
        return statements.tryStartStatement(session, session.getDatabaseName(), sql);
    }

    /// Closes `session`.
    private void answerRequest(HttpExchange exchange, Session session, Execution execution) throws IOException {
        try {
            ResponseStream response = exchange.openResponseStream(HttpExchange.JSON_CONTENT_TYPE);
            try {
                execution.executeStatement(result -> writeResult(result, session.getWarnings(), response));
            } catch (CinderException error) {
                if (!exchange.hasResponseStarted()
                        || !exchange.findQueryParameter(ERROR_LINE_PARAMETER).equals(Optional.of("true"))) {
                    throw error;
                }
                writeErrorLine(error, response);
            }
            response.finish();
        } finally {
            statements.getSessions().closeSession(session);
        }
    }

    /// Opens the session of one request, which the caller closes.
    static Session openSession(SessionRegistry sessions, HttpExchange exchange) {
        Session session = sessions.openSession(
                sessions.allocateSessionId(),
                exchange.getAccount(),
                exchange.getClientAddress(),
                exchange::abortResponse);
        session.markSingleStatement();
        exchange.addDisconnectListener(() -> session.cancelStatement("the client disconnected"));
        return session;
    }

    /// Any other parameter is a system variable, so a misspelled one is an error.
    private void applyParameters(HttpExchange exchange, Session session) {
        for (String name : exchange.getQueryParameterNames()) {
            String value = exchange.findQueryParameter(name).orElseThrow();
            switch (name) {
                case "database" -> session.setDatabaseName(value);
                case TOKEN_PARAMETER -> tokens.consumeToken(value);
                case ERROR_LINE_PARAMETER -> {}
                case "replica" -> session.getVariables().setValue("use_fix_replica", value);
                case "timeout" -> session.getVariables().setValue("query_timeout", value);
                default -> session.getVariables().setValue(name, value);
            }
        }
    }

    /// Follows an unfinished result, which has no line feed, so the body as a whole stays invalid JSON.
    private static void writeErrorLine(CinderException error, OutputStream output) throws IOException {
        output.write('\n');
        output.write(new ObjectMapper().writeValueAsBytes(Map.of("error", HttpErrors.Detail.of(error))));
    }

    private static void writeResult(StatementResult result, List<String> warnings, OutputStream output)
            throws IOException {
        try (JsonGenerator json = JSON.createGenerator(output)) {
            json.writeStartObject();
            switch (result) {
                case StatementResult.Done done -> {
                    writeRows(
                            json,
                            new StatementResult.Rows(List.of(), Collections.emptyIterator(), OptionalLong.empty()),
                            output);
                    json.writeNumberField("affectedRows", done.affectedRowCount());
                    if (!done.message().isEmpty()) {
                        json.writeStringField("message", done.message());
                    }
                }
                case StatementResult.Rows rows -> writeRows(json, rows, output);
            }
            if (!warnings.isEmpty()) {
                json.writeFieldName("warnings");
                json.writeArray(warnings.toArray(String[]::new), 0, warnings.size());
            }
            json.writeEndObject();
            json.writeRaw('\n');
        }
    }

    private static void writeRows(JsonGenerator json, StatementResult.Rows result, OutputStream output)
            throws IOException {
        json.writeArrayFieldStart("columns");
        for (ResultColumn column : result.columns()) {
            json.writeStartObject();
            json.writeStringField("name", column.name());
            json.writeStringField("type", column.type().toString());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeArrayFieldStart("rows");
        if (result.rows() instanceof QueryRows rows) {
            json.flush();
            try (var writer = new JsonRowWriter(output)) {
                rows.writeRemainingRows(writer);
            }
        }
        while (result.rows().hasNext()) {
            json.writeStartArray();
            for (Object value : result.rows().next()) {
                writeValue(json, value);
            }
            json.writeEndArray();
        }
        json.writeEndArray();
        if (result.snapshotIndex().isPresent()) {
            json.writeNumberField("snapshot", result.snapshotIndex().getAsLong());
        }
    }

    static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
        switch (value) {
            case null -> json.writeNull();
            case Long number -> json.writeNumber(number);
            case Double number -> json.writeNumber(number);
            case Float number -> json.writeNumber(number);
            case Boolean flag -> json.writeBoolean(flag);
            default -> json.writeString(Values.formatValue(value));
        }
    }
}
