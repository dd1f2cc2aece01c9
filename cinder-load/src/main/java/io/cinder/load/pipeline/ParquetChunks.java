package io.cinder.load.pipeline;

import io.cinder.format.parquet.ParquetReader;
import io.cinder.format.parquet.RandomAccessInput;
import io.cinder.format.parquet.RowGroupReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// The row groups of a Parquet file that fall to one byte range.
///
/// The row groups are spread evenly over the file's size, whatever their real offsets. So ranges that cover the
/// file get each row group once, and can be chosen without reading the footer.
public final class ParquetChunks implements ChunkSequence {
    private final ParquetReader file;
    private final ParquetScratch scratch;
    private final long footerBytes;
    private final int endRowGroupIndex;
    private RowEncoder encoder;
    private int rowGroupIndex;
    private @Nullable RowGroupReader rowGroup;
    private @Nullable ParquetBatch batch;

    /// @param scratch is empty, and the caller closes it
    public ParquetChunks(
            RowEncoder encoder, RandomAccessInput input, ParquetScratch scratch, long startOffset, long endOffset)
            throws IOException {
        this.encoder = encoder;
        this.file = ParquetReader.open(encoder.getPlan(), input, scratch);
        this.scratch = scratch;
        this.footerBytes = scratch.getSizeBytes();
        long sizeBytes = input.getSizeBytes();
        int rowGroupCount = file.getRowGroupCount();
        this.rowGroupIndex = (int) (startOffset * rowGroupCount / sizeBytes);
        this.endRowGroupIndex = (int) (Math.min(endOffset, sizeBytes) * rowGroupCount / sizeBytes);
    }

    @Override
    public boolean hasRemaining() {
        return rowGroupIndex < endRowGroupIndex;
    }

    @Override
    public EncodedChunk readChunk(TaskWorkspace workspace) throws IOException {
        RowGroupReader reader = rowGroup != null ? rowGroup : file.openRowGroup(rowGroupIndex, scratch);
        // A preempted call is repeated.
        rowGroup = reader;
        if (batch == null && reader.hasRemaining()) {
            batch = encoder.readBatch(reader, scratch, workspace);
        }
        EncodedChunk chunk = batch != null ? batch.encodeChunk(encoder, workspace) : EncodedChunk.EMPTY;
        encoder = encoder.advancePosition(chunk.countRows().loadedRowCount());
        batch = batch != null && batch.hasRemaining() ? batch : null;
        rowGroup = batch != null || reader.hasRemaining() ? reader : null;
        if (rowGroup == null) {
            scratch.releaseSpace(footerBytes);
            rowGroupIndex++;
        }
        return chunk;
    }
}
