package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.file.S3FileSource.Location;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/// Multipart uploads, whose completion publishes them. A token has the upload's ID and the ETags of its parts.
record S3Uploads(S3Client client) implements FileUploads {
    private static final int MAX_PART_COUNT = 10_000;

    @Override
    public Upload startUpload(String uri) throws IOException {
        Location location = Location.parse(uri);
        return new MultipartWriter(
                uri,
                sendRequest(
                        "write",
                        uri,
                        () -> client.createMultipartUpload(request ->
                                        request.bucket(location.bucket()).key(location.key()))
                                .uploadId()));
    }

    @Override
    public void publishUpload(String uri, String token) throws IOException {
        Location location = Location.parse(uri);
        List<String> lines = token.lines().toList();
        List<CompletedPart> parts = IntStream.range(1, lines.size())
                .mapToObj(number -> CompletedPart.builder()
                        .partNumber(number)
                        .eTag(lines.get(number))
                        .build())
                .toList();
        sendRequest("write", uri, () -> {
            try {
                return client.completeMultipartUpload(request -> request.bucket(location.bucket())
                        .key(location.key())
                        .uploadId(lines.getFirst())
                        .multipartUpload(upload -> upload.parts(parts)));
            } catch (S3Exception failure) {
                if (failure.statusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
                    throw failure;
                }
                // An earlier attempt, whose response was lost, may have completed it.
                return client.headObject(
                        request -> request.bucket(location.bucket()).key(location.key()));
            }
        });
    }

    @Override
    public boolean isUploadReachable(String uri) {
        return true;
    }

    @Override
    public void discardUploads(String directoryUri, Predicate<String> isDiscarded) throws IOException {
        Location directory = Location.parse(directoryUri);
        ListMultipartUploadsRequest listing = ListMultipartUploadsRequest.builder()
                .bucket(directory.bucket())
                .prefix(directory.key())
                .build();
        List<MultipartUpload> uploads = sendRequest(
                "list the uploads of",
                directoryUri,
                () -> client.listMultipartUploadsPaginator(listing).uploads().stream()
                        .toList());
        for (MultipartUpload upload : uploads) {
            // Some stores ignore the prefix of this listing.
            if (!upload.key().startsWith(directory.key())) {
                continue;
            }
            String name = upload.key().substring(directory.key().length());
            if (name.indexOf('/') < 0 && isDiscarded.test(name)) {
                abortUpload(directoryUri + name, upload.uploadId());
            }
        }
    }

    private void abortUpload(String uri, String uploadId) throws IOException {
        Location location = Location.parse(uri);
        sendRequest("abort the upload of", uri, () -> {
            try {
                client.abortMultipartUpload(request ->
                        request.bucket(location.bucket()).key(location.key()).uploadId(uploadId));
                return true;
            } catch (NoSuchUploadException _) {
                return false;
            }
        });
    }

    /// Repeats `request` during a short outage.
    private static <T> T sendRequest(String operation, String uri, Supplier<T> request) throws IOException {
        var retries = new OutageRetries();
        while (true) {
            try {
                return request.get();
            } catch (SdkException | UncheckedIOException failure) {
                S3FileSource.checkTransient(failure, operation, uri);
                retries.pauseOrThrow(new SourceOutageException(failure));
            }
        }
    }

    private final class MultipartWriter implements Upload {
        private final String uri;
        private final String uploadId;
        private final List<String> eTags = new ArrayList<>();
        private byte[] part = {};
        private int partLength;
        private boolean isEnded;

        MultipartWriter(String uri, String uploadId) {
            this.uri = uri;
            this.uploadId = uploadId;
        }

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            while (bytes.hasRemaining()) {
                if (partLength == MAX_BUFFER_BYTES) {
                    sendPart();
                }
                int length = Math.min(bytes.remaining(), MAX_BUFFER_BYTES - partLength);
                if (partLength + length > part.length) {
                    part = Arrays.copyOf(part, Math.min(2 * (partLength + length), MAX_BUFFER_BYTES));
                }
                bytes.get(part, partLength, length);
                partLength += length;
            }
        }

        @Override
        public String finish() throws IOException {
            sendPart();
            isEnded = true;
            return uploadId + "\n" + String.join("\n", eTags);
        }

        @Override
        public void close() throws IOException {
            if (!isEnded) {
                isEnded = true;
                abortUpload(uri, uploadId);
            }
        }

        private void sendPart() throws IOException {
            if (eTags.size() == MAX_PART_COUNT) {
                throw new CinderException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "The object '%s' exceeds maxSizeBytes=%d"
                                .formatted(uri, (long) MAX_PART_COUNT * MAX_BUFFER_BYTES));
            }
            Location location = Location.parse(uri);
            String md5 = Md5Utils.md5AsBase64(new ByteArrayInputStream(part, 0, partLength));
            eTags.add(sendRequest(
                    "write",
                    uri,
                    () -> client.uploadPart(
                                    request -> request.bucket(location.bucket())
                                            .key(location.key())
                                            .uploadId(uploadId)
                                            .partNumber(eTags.size() + 1)
                                            .contentMD5(md5),
                                    RequestBody.fromContentProvider(
                                            () -> new ByteArrayInputStream(part, 0, partLength),
                                            partLength,
                                            "application/octet-stream"))
                            .eTag()));
            partLength = 0;
        }
    }
}
