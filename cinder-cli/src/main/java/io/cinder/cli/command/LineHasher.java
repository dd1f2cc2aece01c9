package io.cinder.cli.command;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.math.LongMath;
import io.cinder.format.InputDecoder;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/// Hashes a decompressed file up to the end of its data lines 1, 2, 4, 8 and so on. Appending lines only appends
/// hashes, and the last hash covers more than half of the lines. Parquet has no lines, and gets one hash.
///
/// It also hashes the whole file.
final class LineHasher {
    /// @param prefixes shortest first
    /// @param rowPrefixes the same without the skipped lines, which may be blank or hold the time of an export; for
    ///     JSON, those of [JsonRowHasher] if it has any
    /// @param decompressed of all bytes
    record Hashes(List<HashCode> prefixes, List<HashCode> rowPrefixes, HashCode decompressed, FileContent content) {}

    private static final int BUFFER_BYTES = 256 << 10;

    private final boolean hasLines;
    private final byte delimiterStart;
    private final byte delimiterEnd;
    private final List<HashCode> hashes = new ArrayList<>();

    private Hasher hasher = Hashing.sha256().newHasher();

    /// Negative within the header, which unrelated files share.
    private long dataLineCount;

    private boolean inLine;

    private long omittedLineCount;

    /// @param omittedLineCount how many of the skipped lines are not hashed
    private LineHasher(InputOptions options, long omittedLineCount) {
        this.omittedLineCount = omittedLineCount;
        hasLines = !options.format().isContainer();
        byte[] delimiter = options.csvSyntax().lineDelimiter();
        delimiterStart = delimiter[0];
        delimiterEnd = delimiter[delimiter.length - 1];
        dataLineCount = omittedLineCount - options.skippedLineCount() - options.headerLineCount();
    }

    static Hashes hashFile(Path path, InputOptions options) throws IOException {
        Hasher decompressed = Hashing.sha256().newHasher();
        List<LineHasher> hashers = LongStream.of(0, options.skippedLineCount())
                .distinct()
                .mapToObj(omittedLineCount -> new LineHasher(options, omittedLineCount))
                .toList();
        JsonRowHasher jsonRows = options.format() == InputFormat.JSON ? new JsonRowHasher(options.jsonRoot()) : null;
        byte[] buffer = new byte[BUFFER_BYTES];
        FileContent content;
        try (HashingInputStream hashed = FileContent.openHashingStream(path);
                var file = new CountingInputStream(hashed);
                var decoder = new InputDecoder(options)) {
            int length;
            while ((length = decoder.read(buffer, 0, buffer.length)) >= 0) {
                if (length > 0) {
                    for (LineHasher lines : hashers) {
                        lines.addBytes(buffer, length);
                    }
                    if (jsonRows != null) {
                        jsonRows.addBytes(buffer, length);
                    }
                    decompressed.putBytes(buffer, 0, length);
                } else {
                    supplyInput(file, buffer, decoder);
                }
            }
            ByteStreams.exhaust(file);
            content = new FileContent(path, file.getCount(), hashed.hash());
        }
        for (LineHasher lines : hashers) {
            if (!lines.hasLines || (lines.inLine && lines.countLine())) {
                lines.endPrefix();
            }
        }
        List<HashCode> rowPrefixes =
                jsonRows == null || jsonRows.getHashes().isEmpty() ? hashers.getLast().hashes : jsonRows.getHashes();
        return new Hashes(hashers.getFirst().hashes, rowPrefixes, decompressed.hash(), content);
    }

    private static void supplyInput(InputStream file, byte[] buffer, InputDecoder decoder) throws IOException {
        int length = file.read(buffer);
        if (length < 0) {
            decoder.endInput();
        } else {
            decoder.addInput(ByteBuffer.wrap(buffer, 0, length));
        }
    }

    /// A prefix excludes the delimiter of its last line, which a writer may add only with the next line.
    private void addBytes(byte[] bytes, int length) {
        int hashedLength = 0;
        while (omittedLineCount > 0 && hashedLength < length) {
            omittedLineCount -= bytes[hashedLength++] == delimiterEnd ? 1 : 0;
        }
        for (int index = hashedLength; hasLines && index < length; index++) {
            boolean isDelimiter = bytes[index] == '\n' || bytes[index] == '\r' || bytes[index] == delimiterStart;
            if (isDelimiter && inLine && countLine()) {
                hasher.putBytes(bytes, hashedLength, index - hashedLength);
                hashedLength = index;
                endPrefix();
            }
            inLine = !isDelimiter;
        }
        hasher.putBytes(bytes, hashedLength, length - hashedLength);
    }

    /// Returns whether the line ends a prefix.
    private boolean countLine() {
        return LongMath.isPowerOfTwo(++dataLineCount);
    }

    private void endPrefix() {
        hashes.add(hasher.hash());
        hasher = Hashing.sha256().newHasher().putBytes(hashes.getLast().asBytes());
    }
}
