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
    private final RowEncoder encoder;
    private final ParquetReader file;
    private final int endRowGroupIndex;
    private int rowGroupIndex;
    private @Nullable RowGroupReader rowGroup;

    public ParquetChunks(RowEncoder encoder, RandomAccessInput input, long startOffset, long endOffset)
            throws IOException {
        this.encoder = encoder;
        this.file = ParquetReader.open(encoder.getPlan(), input);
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
        RowGroupReader reader = rowGroup != null ? rowGroup : file.openRowGroup(rowGroupIndex);
        EncodedChunk chunk = reader.hasRemaining() ? encoder.encodeBatch(reader, workspace) : EncodedChunk.EMPTY;
        rowGroup = reader.hasRemaining() ? reader : null;
        if (rowGroup == null) {
            rowGroupIndex++;
        }
        return chunk;
    }
}
