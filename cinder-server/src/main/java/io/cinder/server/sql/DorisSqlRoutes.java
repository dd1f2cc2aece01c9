package io.cinder.server.sql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.server.http.HttpExchange;
import io.cinder.server.http.ResponseStream;
import io.cinder.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/// The routes through which Doris connectors create and alter tables. Thread-safe.
///
/// A failure has an HTTP error status. Doris answers 200 with a `code`, after which its Flink connector only logs a
/// refused schema change, and goes on loading.
final class DorisSqlRoutes {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build());

    private final StatementService statements;

    DorisSqlRoutes(StatementService statements) {
        this.statements = statements;
    }

    void registerRoutes(Router router) {
        router.addRoute(HttpMethod.POST, "/api/query/{namespace}/{database}", this::executeRequest);
        // It asks whether a change needs no rewrite, which none does.
        router.addRoute(
                HttpMethod.GET,
                "/api/enable_light_schema_change/{database}/{table}",
                exchange -> exchange.sendJson(200, Map.of("code", 0, "msg", "success")));
    }

    private void executeRequest(HttpExchange exchange) throws IOException {
        String statement = parseStatement(StatementService.decodeText(exchange.getBody()));
        Session session = SqlRoutes.openSession(statements.getSessions(), exchange);
        try {
            session.setDatabaseName(exchange.getPathParameter("database"));
            ResponseStream response = exchange.openResponseStream(HttpExchange.JSON_CONTENT_TYPE);
            statements.executeStatement(session, statement, result -> writeResult(result, response));
            response.finish();
        } finally {
            statements.getSessions().closeSession(session);
        }
    }

    private static String parseStatement(String body) {
        String message = "The body must be a JSON object with the statement in \"stmt\"";
        try {
            JsonNode statement = JSON.readTree(body).path("stmt");
            if (!statement.isTextual()) {
                throw new CinderException(ErrorCode.INVALID_ARGUMENT, message);
            }
            return statement.asText();
        } catch (JsonProcessingException failure) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, message, failure);
        }
    }

    private static void writeResult(StatementResult result, OutputStream output) throws IOException {
        try (JsonGenerator json = JSON.createGenerator(output)) {
            json.writeStartObject();
            json.writeNumberField("code", 0);
            json.writeStringField("msg", "success");
            json.writeObjectFieldStart("data");
            json.writeStringField("type", result instanceof StatementResult.Rows ? "result_set" : "exec_status");
            if (result instanceof StatementResult.Rows rows) {
                writeRows(json, rows);
            }
            json.writeEndObject();
            json.writeEndObject();
        }
    }

    private static void writeRows(JsonGenerator json, StatementResult.Rows result) throws IOException {
        json.writeObjectField(
                "meta",
                Lists.transform(
                        result.columns(),
                        column -> Map.of(
                                "name", column.name(), "type", column.type().kind())));
        json.writeArrayFieldStart("data");
        while (result.rows().hasNext()) {
            json.writeStartArray();
            for (Object value : result.rows().next()) {
                SqlRoutes.writeValue(json, value);
            }
            json.writeEndArray();
        }
        json.writeEndArray();
    }
}
