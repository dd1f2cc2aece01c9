package io.cinder.protocol.routine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// States that every committed record from `startOffset` up to a position was consumed.
///
/// @param maxTimestampMillis the highest timestamp of those records; `Long.MIN_VALUE` if there is none
/// @param recentFingerprints one for each of the last offsets before the position: 0 if it had no record, and
///     otherwise `1 + floorMod(checksum, 127)` of its [RecordChecksum]
/// @param minTimestampMillis a lower bound of their timestamps, in which a negative one counts as 0
/// @param lastKey of the last record; null if that is unknown, has no key or is a tombstone
public record ConsumedRange(
        long startOffset,
        long maxTimestampMillis,
        List<Integer> recentFingerprints,
        long minTimestampMillis,
        @Nullable RecordKey lastKey) {
    /// @param checksum the CRC32C of the key
    /// @param readEpochMillis when the record was still in the log, by the clock of the node that read it
    /// @param tombstoneRetentionMillis `delete.retention.ms` when its reader started; `Long.MAX_VALUE` if unknown
    public record RecordKey(int checksum, long readEpochMillis, long tombstoneRetentionMillis) {}

    /// The records by which a range grows.
    ///
    /// @param lastRecords the last [#MAX_FINGERPRINT_COUNT] of them, or all
    public record Extension(
            List<RecordChecksum> lastRecords,
            long minTimestampMillis,
            long maxTimestampMillis,
            @Nullable RecordKey lastKey) {}

    /// Every commit and every assignment carries them for each partition.
    public static final int MAX_FINGERPRINT_COUNT = 32;

    private static final int FINGERPRINT_MODULUS = 127;

    static ConsumedRange startAt(long offset) {
        return new ConsumedRange(offset, Long.MIN_VALUE, List.of(), Long.MAX_VALUE, null);
    }

    /// Returns false if the range that ends at `endOffset` certainly had no such record.
    public boolean mayContain(RecordChecksum record, long timestampMillis, long endOffset) {
        long index = record.offset() - endOffset + recentFingerprints.size();
        return timestampMillis <= maxTimestampMillis
                && Math.max(timestampMillis, 0) >= minTimestampMillis
                && (index < 0 || recentFingerprints.get((int) index) == computeFingerprint(record));
    }

    /// Adds the offsets from `endOffset` to `nextOffset`.
    ConsumedRange extendTo(long endOffset, long nextOffset, Extension extension) {
        int addedCount = (int) Math.min(nextOffset - endOffset, MAX_FINGERPRINT_COUNT);
        int oldCount = recentFingerprints.size();
        List<Integer> fingerprints = new ArrayList<>(
                recentFingerprints.subList(Math.max(0, oldCount + addedCount - MAX_FINGERPRINT_COUNT), oldCount));
        fingerprints.addAll(Collections.nCopies(addedCount, 0));
        for (RecordChecksum record : extension.lastRecords()) {
            long index = record.offset() - nextOffset + fingerprints.size();
            if (index >= 0) {
                fingerprints.set((int) index, computeFingerprint(record));
            }
        }
        return new ConsumedRange(
                startOffset,
                Math.max(maxTimestampMillis, extension.maxTimestampMillis()),
                List.copyOf(fingerprints),
                Math.min(minTimestampMillis, extension.minTimestampMillis()),
                extension.lastRecords().isEmpty() ? lastKey : extension.lastKey());
    }

    private static int computeFingerprint(RecordChecksum record) {
        return 1 + Math.floorMod(record.checksum(), FINGERPRINT_MODULUS);
    }
}
