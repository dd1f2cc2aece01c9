package io.cinder.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/// Verifies the directory of a RocksDB checkpoint. Every call blocks.
final class RocksDbCheckpoint {
    /// The file that holds the name of the manifest.
    private static final String CURRENT_FILE_NAME = "CURRENT";

    private RocksDbCheckpoint() {}

    static boolean isTableFile(String fileName) {
        return fileName.endsWith(".sst");
    }

    /// See [CheckpointStore#verifyCheckpoint].
    static void verifyFiles(Path directory, RocksDbOptions options, Set<String> verifiedFiles)
            throws IOException, RocksDBException {
        List<String> fileNames = sortFileNames(MoreFiles.listFiles(directory).stream());
        // RocksDB reports these as I/O errors, which a member would retry forever.
        if (!fileNames.contains(CURRENT_FILE_NAME) || !fileNames.contains(readManifestName(directory))) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA, "The checkpoint in directory=%s has no manifest".formatted(directory));
        }
        List<String> tableFiles =
                fileNames.stream().filter(RocksDbCheckpoint::isTableFile).toList();
        List<String> listedFiles = readListedFiles(directory, options);
        // RocksDB accepts a truncated manifest as a torn write, and ignores the files that its lost records added.
        if (!listedFiles.equals(tableFiles)) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "The checkpoint in directory=%s has tableFileCount=%d, but its manifest lists %d"
                            .formatted(directory, tableFiles.size(), listedFiles.size()));
        }
        for (String fileName : tableFiles) {
            if (!verifiedFiles.contains(fileName)) {
                verifyTableFile(directory.resolve(fileName));
            }
        }
    }

    private static String readManifestName(Path directory) throws IOException {
        return MoreFiles.asCharSource(directory.resolve(CURRENT_FILE_NAME), UTF_8)
                .read()
                .strip();
    }

    private static List<String> readListedFiles(Path directory, RocksDbOptions options) throws RocksDBException {
        try (RocksDB checkpoint = RocksDB.openReadOnly(
                options.getDatabaseOptions(), directory.toString(), options.getColumnFamilies(), new ArrayList<>())) {
            return sortFileNames(checkpoint.getLiveFilesMetaData().stream().map(file -> Path.of(file.fileName())));
        } catch (RocksDBException failure) {
            // The options never change, so the manifest has lost the record of a column family.
            if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.InvalidArgument) {
                throw new CinderException(
                        ErrorCode.CORRUPT_DATA,
                        "The manifest in directory=%s is incomplete: %s".formatted(directory, failure.getMessage()),
                        failure);
            }
            throw failure;
        }
    }

    private static void verifyTableFile(Path path) throws RocksDBException {
        try (var readerOptions = new Options();
                var reader = new SstFileReader(readerOptions)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        }
    }

    private static List<String> sortFileNames(Stream<Path> paths) {
        return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    }
}
