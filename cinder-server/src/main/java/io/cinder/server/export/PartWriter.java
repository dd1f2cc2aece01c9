package io.cinder.server.export;

import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.format.parquet.ParquetWriter;
import io.cinder.load.file.FileUploads;
import io.cinder.query.QueryResult;
import io.cinder.query.ResultColumn;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.server.export.ExportRequest.UploadedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// Writes the rows of a result to unpublished Parquet files. It blocks.
final class PartWriter {
    private static final long MAX_ROW_GROUP_BYTES = 64L << 20;

    /// A writer holds twice its row group, and the scan of the same query needs memory too.
    private static final int ROW_GROUPS_PER_QUERY_LIMIT = 8;

    private final ExportSpec spec;
    private final FileUploads uploads;
    private final int partIndex;
    private final List<DataType.Field> columns;

    PartWriter(ExportSpec spec, FileUploads uploads, int partIndex, List<ResultColumn> resultColumns) {
        this.spec = spec;
        this.uploads = uploads;
        this.partIndex = partIndex;
        columns = resultColumns.stream()
                .map(column -> new DataType.Field(column.name(), column.type()))
                .toList();
    }

    /// Returns no file for a result without rows.
    List<UploadedFile> writeRows(QueryResult result) throws IOException {
        List<UploadedFile> files = new ArrayList<>();
        ColumnBatch batch = result.readBatch();
        try (MemoryAccount memory = result.openMemoryAccount()) {
            long rowGroupBytes = Longs.min(
                    MAX_ROW_GROUP_BYTES,
                    spec.targetFileBytes(),
                    memory.getMaxQueryBytes() / ROW_GROUPS_PER_QUERY_LIMIT);
            while (batch != null) {
                String uri = spec.getFileUri(partIndex, files.size());
                try (FileUploads.Upload upload = uploads.startUpload(uri)) {
                    var writer = new ParquetWriter(columns, spec.codec(), rowGroupBytes, upload::write);
                    for (;
                            batch != null && writer.getSizeBytes() < spec.targetFileBytes();
                            batch = result.readBatch()) {
                        long uploadBytes =
                                Math.min(writer.getSizeBytes() + rowGroupBytes, FileUploads.Upload.MAX_BUFFER_BYTES);
                        writer.writeBatch(batch, sizeBytes -> memory.ensureSizeBytes(sizeBytes + uploadBytes));
                    }
                    files.add(finishFile(uri, writer, upload));
                }
            }
        }
        return files;
    }

    /// Readers fail on a directory without any file.
    UploadedFile writeEmptyFile() throws IOException {
        String uri = spec.getFileUri(partIndex, 0);
        try (FileUploads.Upload upload = uploads.startUpload(uri)) {
            return finishFile(
                    uri, new ParquetWriter(columns, spec.codec(), MAX_ROW_GROUP_BYTES, upload::write), upload);
        }
    }

    private static UploadedFile finishFile(String uri, ParquetWriter writer, FileUploads.Upload upload)
            throws IOException {
        writer.finish();
        return new UploadedFile(uri, upload.finish(), writer.getRowCount(), writer.getSizeBytes());
    }
}
