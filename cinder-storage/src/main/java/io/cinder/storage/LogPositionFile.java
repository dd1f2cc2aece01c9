package io.cinder.storage;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.LogPositionTracker;
import io.cinder.storage.file.DiskRetries;
import io.cinder.storage.file.MirroredFile;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the position of a node's [LogPositionTracker] across restarts. It belongs to the event loop.
final class LogPositionFile {
    private static final Logger LOG = LoggerFactory.getLogger(LogPositionFile.class);
    private static final RecordCodec<CommittedPosition> CODEC = RecordCodec.of(CommittedPosition.class);

    /// Short beside the age of a restored disk, and long enough that two syncs do not delay loads.
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final LogPositionTracker tracker;
    private final MirroredFile<CommittedPosition> file;
    private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();
    private @Nullable CommittedPosition writtenPosition;

    LogPositionFile(Environment environment, LogPositionTracker tracker) {
        this.environment = environment;
        this.tracker = tracker;
        this.file = new MirroredFile<>(environment.disk(), "log-position", CODEC);
    }

    /// Restores the stored position. The node must send no request to the coordinators until the result completes.
    CompletableFuture<Void> start() {
        return DiskRetries.submitTask(environment, "read the log position", file::recoverRecord)
                .thenAccept(stored -> {
                    tracker.restorePosition(stored.orElse(null), this::queueWrite);
                    scheduleWrite();
                });
    }

    private void scheduleWrite() {
        Futures.addCallback(
                Futures.completeAfter(environment.scheduler(), WRITE_INTERVAL).thenCompose(_ -> queueWrite()),
                environment.scheduler(),
                _ -> scheduleWrite(),
                _ -> scheduleWrite());
    }

    private CompletableFuture<Void> queueWrite() {
        lastWrite = lastWrite.thenCompose(_ -> writeIfChanged()).exceptionally(failure -> {
            LOG.warn(
                    "Cannot write the log position: {}",
                    CinderException.from(failure).getMessage());
            return null;
        });
        return lastWrite;
    }

    private CompletableFuture<Void> writeIfChanged() {
        CommittedPosition position = tracker.findPosition().orElse(null);
        if (position == null || position.equals(writtenPosition)) {
            return CompletableFuture.allOf();
        }
        return environment
                .workers()
                .submit(WorkClass.BACKGROUND, () -> {
                    file.writeRecord(position);
                    return position;
                })
                .thenAccept(written -> writtenPosition = written);
    }
}
