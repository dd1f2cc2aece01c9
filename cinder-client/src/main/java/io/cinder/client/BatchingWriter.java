package io.cinder.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Map;

/// Collects records into batches, and pushes them in order with the labels `PREFIX-1`, `PREFIX-2` and so on. Not
/// thread-safe. A push blocks its caller, so at most one batch is in memory.
///
/// Batch boundaries depend only on the records and on calls of [#flush], never on time. A program that crashed can
/// therefore write the same input again with the same prefix, and each batch loads once.
///
/// After a failed push, the batch keeps its label and bytes, and the next call pushes it again.
public final class BatchingWriter implements AutoCloseable {
    /// Large enough that the cost per load is negligible, and small enough to resend within a second.
    public static final int DEFAULT_BATCH_BYTES = 8 << 20;

    private final CinderClient client;
    private final Config config;
    private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
    private long batchNumber = 1;
    private boolean batchSealed;

    /// @param labelPrefix identifies the input; other input needs another prefix
    public record Config(
            String database, String table, String labelPrefix, int batchBytes, Map<String, String> options) {
        public static Config of(String database, String table, String labelPrefix) {
            return new Config(database, table, labelPrefix, DEFAULT_BATCH_BYTES, Map.of());
        }
    }

    public BatchingWriter(CinderClient client, Config config) {
        this.client = client;
        this.config = config;
    }

    /// Adds one CSV or JSON record, without its line terminator. If this throws, the record was not added.
    public void writeRecord(String record) {
        byte[] line = (record + "\n").getBytes(UTF_8);
        if (batchSealed || line.length > config.batchBytes() - batch.size()) {
            flush();
        }
        batch.writeBytes(line);
    }

    /// Returns once all records so far are durable and visible.
    public void flush() {
        if (batch.size() == 0) {
            return;
        }
        // The label may commit even if the push fails, so its payload must no longer change.
        batchSealed = true;
        String label = config.labelPrefix() + "-" + batchNumber;
        Push push = Push.ofBytes(config.database(), config.table(), label, batch.toByteArray())
                .withOptions(config.options());
        if (client.pushBatch(push).dataRemoved()) {
            throw new ClientException(
                    "DATA_REMOVED",
                    "label=%s was committed earlier, and rows of the table were removed since".formatted(label),
                    false,
                    null);
        }
        batch.reset();
        batchNumber++;
        batchSealed = false;
    }

    @Override
    public void close() {
        flush();
    }
}
