package io.cinder.server;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.Loader;
import io.cinder.load.transaction.BeginOutcome;
import io.cinder.load.transaction.LoadTransaction;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.storage.segment.BucketShuffler;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.SegmentSelection;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Measures the cost of ingest tablets: the first merge of a shared tablet moves its rows to the table `ingest.hashed`.
///
/// The move is not atomic, and queries must add up both tables, so it needs `-Dcinder.ingestPrototype=true`.
/// journal/shared-tablets.md has the results.
final class IngestTabletPrototype {
    private final Loader loader;
    private @Nullable BucketShuffler shuffler;

    IngestTabletPrototype(Loader loader) {
        this.loader = loader;
    }

    /// Blocks until the rows are committed.
    void moveRows(TableSchema schema, List<SegmentSelection> inputs) {
        List<EncodedSegment> segments = shuffleRows(schema, inputs);
        var request = new TransactionRequest(
                "ingest",
                "hashed",
                new Label(UUID.randomUUID().toString()),
                "root",
                Duration.ofMinutes(1),
                LoadSource.PUSH);
        var counters = new LoadCounters(
                segments.stream().mapToLong(EncodedSegment::rowCount).sum(), 0, 0, 0);
        CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        loader.transactions()::beginTransaction,
                        loader.node().environment().scheduler())
                .thenCompose(outcome -> {
                    LoadTransaction transaction = ((BeginOutcome.Started) outcome).transaction();
                    return transaction
                            .prepare(segments)
                            .thenCompose(_ -> transaction.commit(Fingerprint.NONE, counters));
                })
                .join();
    }

    private synchronized List<EncodedSegment> shuffleRows(TableSchema schema, List<SegmentSelection> inputs) {
        if (shuffler == null) {
            shuffler = new BucketShuffler(schema);
        }
        return shuffler.shuffleRows(inputs);
    }
}
