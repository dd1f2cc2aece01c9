package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.format.InputFormat;
import io.cinder.format.ParseResult;
import io.cinder.format.RejectedRow;
import io.cinder.format.avro.AvroFileReader;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.load.pipeline.AvroChunks;
import io.cinder.load.pipeline.ChunkSequence;
import io.cinder.load.pipeline.EncodedChunk;
import io.cinder.load.pipeline.ParquetChunks;
import io.cinder.load.pipeline.ParquetScratch;
import io.cinder.load.pipeline.RowEncoder;
import io.cinder.load.pipeline.RowPositions;
import io.cinder.load.pipeline.TaskWorkspace;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.FileTaskResult.InputError;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.storage.segment.EncodedSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Reads the files of one split a chunk at a time, and counts their rows. It blocks, and one thread uses it at a
/// time.
///
/// An error in the input ends the split but not the task, because only the coordinator knows whether the split
/// started at a real record boundary.
final class SplitReader implements AutoCloseable {
    private static final long UNKNOWN_OFFSET = -1;

    /// The parts of a task's memory that are left for Parquet pages, and for the segments of one chunk.
    private static final long COVERED_PAGE_BYTES = 2 * ParquetScratch.MIN_RESIDENT_BYTES;

    private static final long COVERED_OUTPUT_BYTES = 16 << 20;

    private record SourceInput(FileSource source, SourceFile file) implements RandomAccessInput {
        @Override
        public long getSizeBytes() {
            return file.sizeBytes();
        }

        @Override
        public boolean hasSlowRequests() {
            return !file.uri().startsWith("file:");
        }

        @Override
        public void readFully(long position, ByteBuffer target) throws IOException {
            source.readRange(file, position, target);
        }
    }

    private final FileTask.LoadSplit task;
    private final FileSource source;
    private final MemoryPool pool;
    private final ParquetScratch scratch;
    private int fileIndex;
    private @Nullable ChunkSequence chunks;
    private long startOffset;
    private long endOffset = UNKNOWN_OFFSET;
    private long lineCount;
    private LoadCounters counters;
    private @Nullable InputError firstRejection;
    private @Nullable InputError error;

    /// Takes over `source`.
    SplitReader(FileTask.LoadSplit task, FileSource source, Environment environment, long attemptId) {
        this.pool = environment.memory().getPool(MemoryShare.LOAD);
        this.scratch = new ParquetScratch(pool, COVERED_PAGE_BYTES, environment.disk(), "spill-" + attemptId);
        this.task = task;
        this.source = source;
        this.startOffset = Objects.requireNonNullElse(task.recordOffset(), UNKNOWN_OFFSET);
        long childEntryBytes = new FileSplit(
                        task.split().files().stream()
                                .filter(task.spec()::isChildEntry)
                                .toList(),
                        task.split().startOffset(),
                        task.split().endOffset())
                .getSizeBytes();
        this.counters = new LoadCounters(0, 0, 0, task.split().getSizeBytes() - childEntryBytes);
    }

    boolean hasRemaining() {
        return error == null && fileIndex < task.split().files().size();
    }

    boolean hasFailed() {
        return error != null;
    }

    /// Ends the split with an error about the rows that it has returned.
    void refuseRows(String reason) {
        List<InputFile> files = task.split().files();
        error = new InputError(
                files.get(Math.min(fileIndex, files.size() - 1)).source().uri(), 0, ": " + reason);
    }

    List<EncodedSegment> readSegments(TaskWorkspace workspace) {
        InputFile file = task.split().files().get(fileIndex);
        try (MemoryReservation output = pool.openReservation("the segments of a chunk")) {
            workspace.setOutputMemory(sizeBytes -> output.setSizeBytes(Math.max(0, sizeBytes - COVERED_OUTPUT_BYTES)));
            ChunkSequence sequence = chunks != null ? chunks : openFile(file);
            chunks = sequence;
            if (!sequence.hasRemaining()) {
                endOffset = switch (sequence) {
                    case TextChunks text -> text.getEndOffset();
                    case AvroChunks avro -> avro.getEndOffset();
                    default -> task.split().endOffset();
                };
                closeFile();
                return List.of();
            }
            EncodedChunk chunk = sequence.readChunk(workspace);
            countRows(file, chunk);
            return chunk.segments();
        } catch (CinderException failure) {
            if (failure.getCode().isRetryable()) {
                throw failure;
            }
            workspace.preventReuse();
            error = new InputError(file.source().uri(), 0, ": " + failure.getMessage());
            return List.of();
        } catch (IOException failure) {
            throw new CinderException(
                    ErrorCode.SOURCE_UNAVAILABLE,
                    "Cannot read '%s': %s".formatted(file.source().uri(), failure),
                    failure);
        }
    }

    FileTaskResult.SplitLoaded createResult(
            long attemptId,
            List<NodeIncarnation> holders,
            List<Long> partitionKeys,
            List<Integer> sharedTabletIndexes,
            List<FileTaskResult.TabletOutput> outputs) {
        return new FileTaskResult.SplitLoaded(
                attemptId,
                holders,
                partitionKeys,
                startOffset,
                endOffset,
                lineCount,
                counters,
                firstRejection,
                error,
                sharedTabletIndexes,
                outputs);
    }

    @Override
    public void close() {
        try (scratch) {
            closeFile();
        } finally {
            source.close();
        }
    }

    private ChunkSequence openFile(InputFile file) throws IOException {
        RowEncoder encoder = FileOptions.createEncoder(
                        task.spec().inputOptions().get(file.optionsIndex()),
                        task.listTables(file),
                        file.source().uri(),
                        task.submitTime())
                .selectTable(task.spec().listTableIndexes(file.optionsIndex()).indexOf(file.tableIndex()))
                .advancePosition(RowPositions.getFirstPosition(
                                task.attempt() == null ? 0 : task.attempt().splitIndex())
                        + counters.loadedRowCount());
        var input = new SourceInput(source, file.source());
        FileSplit split = task.split();
        lineCount = 0;
        if (encoder.getPlan().getOptions().format() == InputFormat.PARQUET) {
            startOffset = split.startOffset();
            return new ParquetChunks(encoder, input, scratch, split.startOffset(), split.endOffset());
        }
        if (encoder.getPlan().getOptions().format() == InputFormat.AVRO) {
            var reader = new AvroFileReader(
                    encoder.getPlan(), input, scratch, split.startOffset(), split.endOffset(), task.recordOffset());
            startOffset = reader.getStartOffset();
            return new AvroChunks(encoder, reader);
        }
        var text = new TextChunks(encoder, input, split, task.recordOffset());
        startOffset = text.getStartOffset();
        lineCount = split.startOffset() == 0 ? text.getHeaderLineCount() : 0;
        return text;
    }

    private void closeFile() {
        if (chunks instanceof TextChunks text) {
            text.close();
        }
        chunks = null;
        scratch.releaseSpace(0);
        fileIndex++;
    }

    private void countRows(InputFile file, EncodedChunk chunk) {
        ParseResult result = chunk.parseResult();
        if (firstRejection == null && !result.rejectedRows().isEmpty()) {
            firstRejection = describeRow(file, result.rejectedRows().getFirst());
        }
        if (firstRejection != null && task.spec().maxFilterRatio() == 0) {
            error = firstRejection;
        } else if (result.fatalError() != null) {
            error = describeRow(file, result.fatalError());
        }
        LoadCounters added = chunk.countRows();
        // The parent's entry counts the records that are not loaded.
        counters = counters.plus(
                task.spec().isChildEntry(file)
                        ? new LoadCounters(added.loadedRowCount(), 0, 0, 0, added.childRowCount())
                        : added);
        lineCount += result.lineCount();
    }

    private InputError describeRow(InputFile file, RejectedRow row) {
        return new InputError(file.source().uri(), lineCount + row.line(), row.formatDetail());
    }
}
