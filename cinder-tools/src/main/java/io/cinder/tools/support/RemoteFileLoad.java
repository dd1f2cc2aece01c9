package io.cinder.tools.support;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.client.CinderClient;
import io.cinder.client.SqlResult;
import io.cinder.sql.statement.SqlText;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/// Submits one file load through SQL, and follows it. Every call blocks, and retries on other nodes.
public record RemoteFileLoad(CinderClient client, String database, String label) {
    /// Short beside the smallest job that is worth measuring.
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /// A row of `SHOW LOAD`.
    ///
    /// @param details the column `JobDetails`
    public record Status(long transactionId, String state, int percent, String errorMessage, JsonNode details) {
        public boolean isRunning() {
            return state.equals("LOADING");
        }

        public boolean isFinished() {
            return state.equals("FINISHED");
        }
    }

    /// Repeating a submission is safe, so this retries after a lost response.
    ///
    /// @param properties job properties and input options
    /// @return empty, unless the label was already committed
    public String submit(
            String table, List<String> patterns, Map<String, String> sourceProperties, Map<String, String> properties) {
        return client.executeQuery(
                        database,
                        "LOAD LABEL %s (DATA INFILE (%s) INTO TABLE %s) WITH BROKER (%s) PROPERTIES (%s)"
                                .formatted(
                                        SqlText.quoteIdentifier(label),
                                        patterns.stream()
                                                .map(SqlText::quoteString)
                                                .collect(Collectors.joining(", ")),
                                        SqlText.quoteIdentifier(table),
                                        formatProperties(sourceProperties),
                                        formatProperties(properties)))
                .message();
    }

    /// Returns the newest job with the label.
    public Optional<Status> fetchStatus() {
        SqlResult result = client.executeQuery(database, "SHOW LOAD WHERE LABEL = " + SqlText.quoteString(label));
        List<String> names =
                result.columns().stream().map(SqlResult.Field::name).toList();

        return result.rows().reversed().stream().findFirst().map(row -> {
            UnaryOperator<String> getText = name -> Objects.toString(row.get(names.indexOf(name)), "");
            return new Status(
                    Long.parseLong(getText.apply("TransactionId")),
                    getText.apply("State"),
                    Integer.parseInt(getText.apply("Progress").replaceFirst("%.*", "")),
                    getText.apply("ErrorMsg"),
                    JsonText.parseValue(getText.apply("JobDetails"), JsonNode.class));
        });
    }

    /// Polls a submitted job until it ends. Its own timeout bounds the wait.
    public Status waitUntilEnded(Consumer<Status> onProgress) {
        while (true) {
            Status status = fetchStatus().orElseThrow();
            onProgress.accept(status);
            if (!status.isRunning()) {
                return status;
            }
            Waits.sleepFor(POLL_INTERVAL);
        }
    }

    /// Returns the items of a `PROPERTIES` clause, without its parentheses.
    public static String formatProperties(Map<String, String> properties) {
        return properties.entrySet().stream()
                .map(entry -> SqlText.quoteString(entry.getKey()) + " = " + SqlText.quoteString(entry.getValue()))
                .collect(Collectors.joining(", "));
    }
}
