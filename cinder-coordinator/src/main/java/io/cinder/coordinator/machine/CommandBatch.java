package io.cinder.coordinator.machine;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.StoredFormats;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The content of one log entry: commands that were submitted concurrently, and that are applied in order.
///
/// @param featureLevel the level that a coordinator must support to apply the commands. The first entry gives a
///     new cluster its level.
/// @param proposedClusterId becomes the cluster ID if this is the first entry; null once the leader knows the ID
/// @param logTimeMillis see [EntryStamp], also for `leaderStartIndex`
/// @param leaderNonce identifies the leadership for [LeaderHistory]
record CommandBatch(
        int featureLevel,
        @Nullable UUID proposedClusterId,
        long epochMillis,
        long logTimeMillis,
        List<byte[]> encodedCommands,
        long leaderStartIndex,
        long leaderNonce) {
    /// The `leaderNonce` before feature level 2, and of an entry that an offline tool applies.
    static final long NO_NONCE = 0;

    private static final byte FORMAT_VERSION = 1;
    private static final RecordCodec<CommandBatch> CODEC = RecordCodec.of(CommandBatch.class);

    /// Returns `formatVersion:int8`, then this record. The log adds the checksum.
    byte[] encodeEntry() {
        byte[] body = CODEC.encode(this);
        return ByteBuffer.allocate(1 + body.length)
                .put(FORMAT_VERSION)
                .put(body)
                .array();
    }

    static CommandBatch decodeEntry(byte[] entry) {
        StoredFormats.checkVersion("a log entry", entry[0], FORMAT_VERSION);
        return CODEC.decode(ByteBuffer.wrap(entry, 1, entry.length - 1));
    }
}
