package io.cinder.server.export;

import io.cinder.format.parquet.ParquetWriter;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.TaskActivity;
import io.cinder.protocol.fileload.SourceScope;
import java.util.Map;
import java.util.function.BooleanSupplier;

/// Where and how the nodes write the files of one export.
///
/// @param exportId is part of the name of each file
/// @param directoryUri ends with a slash
/// @param storeName see [ExportProperties#getStoreName]
/// @param sourceProperties encrypted; empty for the import directory
/// @param targetFileBytes a file ends with the first row group that reaches this size
record ExportSpec(
        String exportId,
        String directoryUri,
        String storeName,
        Map<String, String> sourceProperties,
        SourceScope scope,
        ParquetWriter.Codec codec,
        long targetFileBytes) {
    /// Returns a view of an object store whose calls fail once `isCancelled` is true, even if the store hangs. A local
    /// source stays unbound, so that a cancelled writer still deletes its file.
    FileSource bindSource(FileSource source, BooleanSupplier isCancelled) {
        return sourceProperties.isEmpty() ? source : source.bindToTask(new TaskActivity(isCancelled));
    }

    String getSuccessUri() {
        return directoryUri + "_SUCCESS";
    }

    /// Returns the file that makes readers of the directory fail while only some files are published.
    String getMarkerUri() {
        return "%sincomplete-%s.parquet".formatted(directoryUri, exportId);
    }

    /// The names of one part's files sort by `fileIndex`.
    String getFileUri(int partIndex, int fileIndex) {
        return "%spart-%05d-%06d-%s.parquet".formatted(directoryUri, partIndex, fileIndex, exportId);
    }
}
