package io.cinder.load.backup;

import com.google.common.primitives.Longs;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.Objects;
import java.util.UUID;

/// The numbered drops of a repository, which exclude backups from any cluster without a lock. Every call blocks.
///
/// A backup starts only after the last drop has finished, and counts only if no further one has started before its
/// manifest exists. A drop that starts later sees that manifest.
public record DropLog(RepositoryFiles files) {
    private static final String STARTED_PREFIX = "drops/started-";
    private static final String FINISHED_PREFIX = "drops/finished-";
    private static final RecordCodec<Marker> CODEC = RecordCodec.of(Marker.class);

    private record Marker(UUID ownerId) {}

    /// Returns the number of the last drop, which must have finished.
    public long readFinishedCount() {
        long dropCount = readStartedCount();
        if (!isFinished(dropCount)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A DROP SNAPSHOT in '%s' is unfinished; wait for it, or repeat it".formatted(files.location()));
        }
        return dropCount;
    }

    long readStartedCount() {
        return files.listFiles(STARTED_PREFIX + "*").keySet().stream()
                .map(path -> Longs.tryParse(path.substring(STARTED_PREFIX.length())))
                .filter(Objects::nonNull)
                .reduce(0L, Math::max);
    }

    boolean isFinished(long dropNumber) {
        return dropNumber == 0 || !files.listFiles(FINISHED_PREFIX + dropNumber).isEmpty();
    }

    /// Supersedes any running drop, and returns the number of the new one.
    long startDrop() {
        long dropNumber = readStartedCount() + 1;
        var marker = new Marker(UUID.randomUUID());
        if (!files.writeRecordIfAbsent(STARTED_PREFIX + dropNumber, CODEC, marker)
                .equals(marker)) {
            throw createSupersededError();
        }
        return dropNumber;
    }

    void checkCurrent(long dropNumber) {
        if (!files.listFiles(STARTED_PREFIX + (dropNumber + 1)).isEmpty()) {
            throw createSupersededError();
        }
    }

    void finishDrop(long dropNumber) {
        files.writeRecord(FINISHED_PREFIX + dropNumber, CODEC, new Marker(UUID.randomUUID()));
    }

    private CinderException createSupersededError() {
        return new CinderException(
                ErrorCode.TRANSACTION_ABORTED,
                "Another DROP SNAPSHOT has started in '%s'; repeat this one after it".formatted(files.location()));
    }
}
