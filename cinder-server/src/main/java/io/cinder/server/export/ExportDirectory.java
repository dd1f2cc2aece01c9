package io.cinder.server.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.load.file.OutageRetries;
import io.cinder.load.file.SourceOutageException;
import io.cinder.server.export.ExportRequest.UploadedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The directory of one export, on the node that runs its statement. Every call blocks.
///
/// At each instant it has no file of the export, or all of them, or the marker, which no Parquet reader can open.
/// Of two exports into one directory, the later one to publish its marker sees the other's files, and fails.
final class ExportDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ExportDirectory.class);
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;
    private static final String MARKER_TEXT =
            "The export into this directory has not finished. If it has failed, delete the directory and repeat it.\n";

    /// For discarding the uploads of a cancelled statement.
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

    private interface SourceCall {
        void run() throws IOException;
    }

    private final ExportSpec spec;
    private final BooleanSupplier isCancelled;
    private final FileSource source;
    private final FileUploads uploads;
    private final String markerToken;
    private boolean isComplete;

    /// Fails unless the directory is empty and writable.
    ExportDirectory(ExportSpec spec, FileSource source, BooleanSupplier isCancelled) throws IOException {
        this.spec = spec;
        this.isCancelled = isCancelled;
        this.source = source;
        uploads = source.getUploads();
        FileSource boundSource = spec.bindSource(source, isCancelled);
        repeatDuringOutage(() -> checkEmpty(boundSource));
        markerToken = uploadText(boundSource.getUploads(), spec.getMarkerUri(), MARKER_TEXT);
    }

    /// Ignores a cancellation, which would leave only some files published.
    void publishFiles(List<UploadedFile> files) throws IOException {
        uploads.publishUpload(spec.getMarkerUri(), markerToken);
        try {
            repeatDuringOutage(() -> checkEmpty(source));
        } catch (CinderException | IOException failure) {
            repeatDuringOutage(() -> source.deleteFile(spec.getMarkerUri()));
            throw failure;
        }
        var _ = files.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUEST_COUNT, this::publishFile))
                .toList();
        repeatDuringOutage(() -> source.deleteFile(spec.getMarkerUri()));
        uploads.publishUpload(spec.getSuccessUri(), uploadText(uploads, spec.getSuccessUri(), ""));
        isComplete = true;
    }

    /// Discards the uploads of failed parts. After a success, those of other exports can never be published either.
    @Override
    public void close() {
        long startNanos = System.nanoTime();
        FileSource boundSource = spec.bindSource(
                source, () -> isCancelled.getAsBoolean() && System.nanoTime() - startNanos > CLEANUP_TIMEOUT.toNanos());
        try {
            boundSource
                    .getUploads()
                    .discardUploads(spec.directoryUri(), name -> isComplete || name.contains(spec.exportId()));
        } catch (CinderException | IOException failure) {
            LOG.warn("Cannot discard the unpublished uploads in {}: {}", spec.directoryUri(), failure.toString());
        }
    }

    private UploadedFile publishFile(UploadedFile file) {
        try {
            uploads.publishUpload(file.uri(), file.token());
            return file;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Uploads repeat their requests themselves.
    private static void repeatDuringOutage(SourceCall call) throws IOException {
        var retries = new OutageRetries();
        while (true) {
            try {
                call.run();
                return;
            } catch (SourceOutageException outage) {
                retries.pauseOrThrow(outage);
            }
        }
    }

    private static String uploadText(FileUploads uploads, String uri, String text) throws IOException {
        try (FileUploads.Upload upload = uploads.startUpload(uri)) {
            upload.write(UTF_8.encode(text));
            return upload.finish();
        }
    }

    /// A wildcard skips hidden names: those of uploads, and `_SUCCESS`, which would mark an unfinished export as
    /// complete.
    private void checkEmpty(FileSource listedSource) throws IOException {
        for (String pattern : List.of(spec.directoryUri() + "**", spec.getSuccessUri())) {
            listedSource.visitFiles(pattern, file -> {
                if (file.uri().contains(spec.exportId())) {
                    return true;
                }
                throw new CinderException(
                        ErrorCode.ALREADY_EXISTS,
                        "An export needs an empty directory, but '%s' exists; choose another path, or delete its files"
                                .formatted(file.uri()));
            });
        }
    }
}
