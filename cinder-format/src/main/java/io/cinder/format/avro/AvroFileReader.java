package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.json.JsonBuffer;
import io.cinder.format.InputChunk;
import io.cinder.format.InputPlan;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.format.parquet.ScratchSpace;
import io.cinder.format.value.InvalidValueException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/// Reads the blocks of an object container file that fall to one byte range, as chunks of JSON with a line for each
/// record. It blocks, and one thread uses it at a time.
///
/// The header and each block end with the file's marker. A range has the blocks that start after its start, and not
/// after its end. An `IOException` is a failure of the input; invalid content is a [CinderException].
public final class AvroFileReader {
    /// @param invalidRecords by line; each has an empty line in `text`
    public record Chunk(InputChunk text, RejectionLog invalidRecords) {}

    @FunctionalInterface
    private interface Step<T> {
        T runStep() throws IOException, InvalidValueException;
    }

    private record Header(Schema schema, BlockCodec codec, byte[] marker) {}

    private final InputPlan plan;
    private final FileCursor file;
    private final BinaryDecoder decoder;
    private final ScratchSpace scratch;
    private final AvroTranscoder transcoder;
    private final Header header;
    private final long startOffset;
    private final long rangeEndOffset;
    private long blockRecordCount;
    private long chargedBytes;

    /// @param blockOffset where the first block starts, or null to search for it from `rangeStartOffset`
    public AvroFileReader(
            InputPlan plan,
            RandomAccessInput input,
            ScratchSpace scratch,
            long rangeStartOffset,
            long rangeEndOffset,
            @Nullable Long blockOffset)
            throws IOException {
        this.plan = plan;
        this.scratch = scratch;
        this.rangeEndOffset = rangeEndOffset;
        file = new FileCursor(input);
        decoder = DecoderFactory.get().directBinaryDecoder(file, null);
        transcoder = new AvroTranscoder(plan);
        header = translateFailures(this::readHeader);
        if (rangeStartOffset >= file.getPosition()) {
            file.setPosition(blockOffset != null ? blockOffset : translateFailures(() -> findBlock(rangeStartOffset)));
        }
        startOffset = file.getPosition();
    }

    /// Returns where the first block starts.
    public long getStartOffset() {
        return startOffset;
    }

    /// Returns where the first block of the next range starts, once no chunk remains.
    public long getEndOffset() {
        return file.getPosition();
    }

    public boolean hasRemaining() {
        return blockRecordCount > 0 || (file.getPosition() <= rangeEndOffset && file.countRemainingBytes() > 0);
    }

    /// Reads records until their text has `minBytes`. The next call overwrites the result.
    public Chunk readChunk(int minBytes) throws IOException {
        return translateFailures(() -> {
            JsonBuffer text = transcoder.getOutput();
            text.truncate(0);
            text.appendBytes(new byte[InputChunk.PADDING_BYTES]);
            var invalidRecords = new RejectionLog();
            long maxWrittenBytes = transcoder.getWrittenBytes() + minBytes;
            long maxOffset = file.getPosition() + minBytes;
            int lineCount = 0;
            while (hasRemaining() && transcoder.getWrittenBytes() < maxWrittenBytes) {
                if (blockRecordCount > 0) {
                    appendLine(++lineCount, invalidRecords);
                } else if (file.getPosition() < maxOffset) {
                    readBlock();
                } else {
                    break;
                }
            }
            int end = text.getLength();
            text.appendBytes(new byte[InputChunk.PADDING_BYTES]);
            return new Chunk(
                    requireNonNull(
                            plan.createSplitter().cutChunk(text.getBytes(), InputChunk.PADDING_BYTES, end, true)),
                    invalidRecords);
        });
    }

    private void appendLine(int line, RejectionLog invalidRecords) throws IOException {
        try {
            transcoder.appendRecord(header.schema());
        } catch (InvalidValueException failure) {
            invalidRecords.addRow(line, () -> new RejectionLog.Detail(null, null, failure.getMessage()));
        }
        transcoder.getOutput().appendByte('\n');
        if (--blockRecordCount == 0) {
            transcoder.checkEnd();
        }
    }

    private Header readHeader() throws IOException, InvalidValueException {
        if (!Arrays.equals(file.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
            throw new IOException("it does not start as an object container file does");
        }
        Map<String, String> metadata = new HashMap<>();
        for (long count = decoder.readLong(); count != 0; count = decoder.readLong()) {
            if (count < 0) {
                // The size of the entries.
                decoder.readLong();
            }
            for (long index = 0; index < Math.abs(count); index++) {
                metadata.put(readHeaderText(), readHeaderText());
                metadata.keySet().retainAll(Set.of(DataFileConstants.SCHEMA, DataFileConstants.CODEC));
            }
        }
        return new Header(
                AvroSchemas.parseSchema(List.of(metadata.getOrDefault(DataFileConstants.SCHEMA, ""))),
                BlockCodec.parseName(metadata.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC)),
                readBytes(DataFileConstants.SYNC_SIZE));
    }

    private String readHeaderText() throws IOException {
        long length = decoder.readLong();
        if (length < 0 || length > AvroSchemas.MAX_SCHEMA_BYTES - file.getPosition()) {
            throw new IOException("its header exceeds the limit of %d bytes".formatted(AvroSchemas.MAX_SCHEMA_BYTES));
        }
        return new String(readBytes((int) length), UTF_8);
    }

    /// Returns the end of the first marker that ends after `offset`, or the end of the file.
    private long findBlock(long offset) throws IOException {
        ByteBuffer marker = ByteBuffer.wrap(header.marker());
        long expectedHigh = marker.getLong();
        long expectedLow = marker.getLong();
        file.setPosition(offset + 1 - DataFileConstants.SYNC_SIZE);
        long high = 0;
        long low = 0;
        for (int next = file.read(); next >= 0; next = file.read()) {
            high = (high << Byte.SIZE) | (low >>> (Long.SIZE - Byte.SIZE));
            low = (low << Byte.SIZE) | next;
            if (low == expectedLow && high == expectedHigh && file.getPosition() > offset) {
                break;
            }
            if (file.getPosition() - offset > 2L * BlockCodec.MAX_BLOCK_BYTES) {
                BlockCodec.checkBlockSize(file.getPosition() - offset);
            }
        }
        return file.getPosition();
    }

    private void readBlock() throws IOException {
        long recordCount = decoder.readLong();
        int sizeBytes = BlockCodec.checkBlockSize(decoder.readLong());
        if (sizeBytes > file.countRemainingBytes()) {
            throw new EOFException();
        }
        transcoder.setInput(new byte[0], 0, 0);
        chargeMemory(sizeBytes);
        byte[] block = readBytes(sizeBytes);
        if (!Arrays.equals(readBytes(DataFileConstants.SYNC_SIZE), header.marker())) {
            throw new IOException("a block does not end with the file's marker");
        }
        ByteBuffer content =
                header.codec().decompressBlock(block, contentBytes -> chargeMemory(sizeBytes + contentBytes));
        // A record without bytes has only NULLs, and any number of them would fit a block.
        if (recordCount < 0 || recordCount > content.limit()) {
            throw new IOException("a block of %d bytes states recordCount=%d".formatted(content.limit(), recordCount));
        }
        transcoder.setInput(content.array(), content.arrayOffset(), content.arrayOffset() + content.limit());
        blockRecordCount = recordCount;
        if (recordCount == 0) {
            transcoder.checkEnd();
        }
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[length];
        decoder.readFixed(bytes);
        return bytes;
    }

    /// The charge stays at its peak until the owner of the scratch space releases it.
    private void chargeMemory(long sizeBytes) {
        if (sizeBytes > chargedBytes) {
            scratch.addBytes(sizeBytes - chargedBytes);
            chargedBytes = sizeBytes;
        }
    }

    private <T> T translateFailures(Step<T> step) throws IOException {
        try {
            return step.runStep();
        } catch (FileCursor.SourceException failure) {
            throw failure.failure;
        } catch (IOException | InvalidValueException failure) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "The Avro file is invalid before byte %d: %s"
                            .formatted(
                                    file.getPosition(),
                                    failure instanceof EOFException ? "it is truncated" : failure.getMessage()));
        }
    }
}
