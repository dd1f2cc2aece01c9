package io.cinder.server.export;

import io.cinder.format.parquet.ParquetWriter;
import io.cinder.protocol.fileload.SourceScope;
import java.util.Map;

/// Where and how the nodes write the files of one export.
///
/// @param exportId is part of the name of each file
/// @param directoryUri ends with a slash
/// @param sourceProperties encrypted; empty for the import directory
/// @param targetFileBytes a file ends with the first row group that reaches this size
record ExportSpec(
        String exportId,
        String directoryUri,
        Map<String, String> sourceProperties,
        SourceScope scope,
        ParquetWriter.Codec codec,
        long targetFileBytes) {
    /// Returns the file that makes readers of the directory fail while only some files are published.
    String getMarkerUri() {
        return "%sincomplete-%s.parquet".formatted(directoryUri, exportId);
    }

    String getFileUri(int partIndex, int fileIndex) {
        return "%spart-%05d-%03d-%s.parquet".formatted(directoryUri, partIndex, fileIndex, exportId);
    }
}
