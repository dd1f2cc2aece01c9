package io.cinder.load.file;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.SourceFile;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/// The `s3://` paths of an S3-compatible store. Thread-safe.
///
/// Endpoint, region and credentials come only from the job. The node's environment, profile files and instance
/// metadata are never consulted, so a job cannot borrow the node's own permissions.
final class S3FileSource implements FileSource {
    private static final Pattern URI_SYNTAX = Pattern.compile("s3a?://([^/]+)/(.+)", Pattern.DOTALL);
    private static final Set<Integer> CHANGED_OBJECT_STATUSES = Set.of(404, 412, 416);

    private static final int MIN_SERVER_ERROR_STATUS = 500;

    /// S3 answers with status 400 when it has waited too long for a request.
    private static final Set<String> TIMEOUT_ERROR_CODES = Set.of("RequestTimeout", "RequestTimeoutException");

    /// The names of Doris, then those of StarRocks.
    private enum Property {
        ENDPOINT("s3.endpoint", "aws_endpoint", "aws.s3.endpoint"),
        REGION("s3.region", "aws_region", "aws.s3.region"),
        ACCESS_KEY("s3.access_key", "aws_access_key", "aws.s3.access_key"),
        SECRET_KEY("s3.secret_key", "aws_secret_key", "aws.s3.secret_key"),
        SESSION_TOKEN("s3.session_token", "aws_token", "aws.s3.session_token"),
        PATH_STYLE("use_path_style", "s3.use_path_style", "aws.s3.enable_path_style_access");

        private final ImmutableList<String> names;

        Property(String... names) {
            this.names = ImmutableList.copyOf(names);
        }

        Optional<String> findValue(Map<String, String> properties) {
            return names.stream()
                    .map(name -> properties.getOrDefault(name, ""))
                    .filter(value -> !value.isBlank())
                    .findFirst();
        }

        String getValue(Map<String, String> properties) {
            return findValue(properties)
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_OPTION, "The S3 property '%s' is required".formatted(names.getFirst())));
        }
    }

    record Location(String bucket, String key) {
        static Location parse(String uri) {
            Matcher matcher = URI_SYNTAX.matcher(uri);
            if (!matcher.matches()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Invalid path '%s': a load with S3 properties expects s3://bucket/key".formatted(uri));
            }
            return new Location(matcher.group(1), matcher.group(2));
        }
    }

    private final S3Client client;
    private volatile Runnable onProgress = () -> {};

    S3FileSource(Map<String, String> properties) {
        checkNames(properties);
        properties.forEach(S3FileSource::checkCharacters);
        String accessKey = Property.ACCESS_KEY.getValue(properties);
        String secretKey = Property.SECRET_KEY.getValue(properties);
        Optional<String> sessionToken = Property.SESSION_TOKEN.findValue(properties);
        client = S3Client.builder()
                .endpointOverride(parseEndpoint(Property.ENDPOINT.getValue(properties)))
                .region(Region.of(Property.REGION.getValue(properties)))
                .credentialsProvider(StaticCredentialsProvider.create(
                        sessionToken.isPresent()
                                ? AwsSessionCredentials.create(accessKey, secretKey, sessionToken.get())
                                : AwsBasicCredentials.create(accessKey, secretKey)))
                .forcePathStyle(Property.PATH_STYLE
                        .findValue(properties)
                        .map(Boolean::parseBoolean)
                        .orElse(false))
                // The mode AUTO, which the environment could select, queries the instance metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(RetryMode.STANDARD))
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .build();
    }

    @Override
    public FileSource bindToTask(TaskActivity activity) {
        onProgress = activity::recordProgress;
        return new CancellableFileSource(this, activity, /* usesSockets= */ true);
    }

    @Override
    public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
        var _ = visitFilesAndOthers(pattern, visitor, _ -> {});
    }

    @Override
    public boolean visitFilesAndOthers(String pattern, Predicate<SourceFile> visitor, Consumer<String> otherUris)
            throws IOException {
        Location location = Location.parse(pattern);
        var keyPattern = new PathPattern(location.key());
        ListObjectsV2Request firstRequest = ListObjectsV2Request.builder()
                .bucket(location.bucket())
                .prefix(keyPattern.getLiteralPrefix())
                // Subdirectories cannot hold a match then, however many objects they have.
                .delimiter(keyPattern.getMaxDepth() == 1 ? "/" : null)
                // XML cannot represent every key. The SDK decodes the keys if the response confirms this encoding.
                .encodingType(EncodingType.URL)
                .build();
        Deque<ListObjectsV2Request> requests = new ArrayDeque<>(List.of(firstRequest));
        while (!requests.isEmpty()) {
            ListObjectsV2Request request = requests.remove();
            ListObjectsV2Response page = listPage(request, pattern);
            for (S3Object object : page.contents()) {
                String uri = "s3://" + location.bucket() + "/" + object.key();
                if (!keyPattern.matchesPath(object.key())) {
                    otherUris.accept(uri);
                } else if (!visitor.test(new SourceFile(uri, object.size(), object.eTag()))) {
                    return false;
                }
            }
            // Repeated slashes count as one.
            if (page.commonPrefixes().stream()
                            .anyMatch(common -> common.prefix().equals(request.prefix() + "/"))
                    && request.prefix().endsWith("/")) {
                requests.add(
                        firstRequest.toBuilder().prefix(request.prefix() + "/").build());
            }
            // The SDK reads an empty response as a page without a token, so only IsTruncated proves the end.
            if (!Boolean.FALSE.equals(page.isTruncated())) {
                String token = page.nextContinuationToken();
                if (token == null || token.isEmpty() || token.equals(request.continuationToken())) {
                    throw new IOException(
                            "The listing is incomplete: a page of ListObjectsV2 has IsTruncated=%s and no new NextContinuationToken"
                                    .formatted(page.isTruncated()));
                }
                requests.addFirst(request.toBuilder().continuationToken(token).build());
            }
        }
        return firstRequest.delimiter() == null;
    }

    /// Repeats a later page during an outage, so that the earlier ones are not lost.
    private ListObjectsV2Response listPage(ListObjectsV2Request request, String pattern) throws IOException {
        var retries = new OutageRetries();
        while (true) {
            try {
                ListObjectsV2Response page = client.listObjectsV2(request);
                onProgress.run();
                return page;
            } catch (SdkException | UncheckedIOException failure) {
                checkTransient(failure, "list", pattern);
                var outage = new SourceOutageException(failure);
                if (request.continuationToken() == null) {
                    throw outage;
                }
                retries.pauseOrThrow(outage);
            }
        }
    }

    @Override
    public void writeFile(String uri, byte[] contents) throws IOException {
        putObject(uri, contents, /* isConditional= */ false);
    }

    @Override
    public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
        putObject(uri, contents, /* isConditional= */ true);
    }

    @Override
    public void deleteFile(String uri) throws IOException {
        Location location = Location.parse(uri);
        try {
            client.deleteObject(request -> request.bucket(location.bucket()).key(location.key()));
        } catch (SdkException | UncheckedIOException failure) {
            checkTransient(failure, "delete", uri);
            throw new SourceOutageException(failure);
        }
    }

    private void putObject(String uri, byte[] contents, boolean isConditional) throws IOException {
        Location location = Location.parse(uri);
        // All stores verify this header, but not all know the SDK's newer checksums.
        String md5 = Md5Utils.md5AsBase64(contents);
        try {
            client.putObject(
                    request -> request.bucket(location.bucket())
                            .key(location.key())
                            .contentMD5(md5)
                            .ifNoneMatch(isConditional ? "*" : null),
                    RequestBody.fromContentProvider(
                            () -> reportProgress(new ByteArrayInputStream(contents)),
                            contents.length,
                            "application/octet-stream"));
        } catch (SdkException | UncheckedIOException failure) {
            switch (isConditional && failure instanceof S3Exception refusal ? refusal.statusCode() : 0) {
                case HttpURLConnection.HTTP_PRECON_FAILED -> {}
                // Another conditional write of the key is in progress.
                case HttpURLConnection.HTTP_CONFLICT -> throw new IOException(failure.getMessage(), failure);
                case HttpURLConnection.HTTP_NOT_IMPLEMENTED -> {
                    if (listFiles(uri, 1).isEmpty()) {
                        writeFile(uri, contents);
                    }
                }
                default -> {
                    checkTransient(failure, "write", uri);
                    throw new SourceOutageException(failure);
                }
            }
        }
    }

    /// Continues after a failure in the middle of a file, because a task that starts again would lose all that it has
    /// read.
    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        long endPosition = position + target.remaining();
        var retries = new OutageRetries();
        while (target.hasRemaining()) {
            try {
                readResponse(file, endPosition - target.remaining(), target);
            } catch (SourceOutageException outage) {
                if (endPosition == target.remaining()) {
                    throw outage;
                }
                retries.pauseOrThrow(outage);
            }
        }
    }

    /// Advances `target` by the bytes that have arrived, also if it fails.
    private void readResponse(SourceFile file, long position, ByteBuffer target) throws IOException {
        long endPosition = position + target.remaining();
        Location location = Location.parse(file.uri());
        String range = "bytes=" + position + "-" + (endPosition - 1);
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(request -> request.bucket(location.bucket())
                .key(location.key())
                .range(range)
                .ifMatch(Strings.emptyToNull(file.version())))) {
            checkResponse(file, position, body.response());
            try {
                while (target.hasRemaining()) {
                    onProgress.run();
                    int length =
                            body.read(target.array(), target.arrayOffset() + target.position(), target.remaining());
                    if (length < 0) {
                        throw new EOFException("The response lacks its last sizeBytes=" + target.remaining());
                    }
                    target.position(target.position() + length);
                }
            } catch (IOException failure) {
                throw new SourceOutageException(failure);
            }
            if (endPosition == file.sizeBytes() && body.read() >= 0) {
                throw createSizeMismatch(file);
            }
        } catch (SdkException | UncheckedIOException failure) {
            if (failure instanceof S3Exception refusal && CHANGED_OBJECT_STATUSES.contains(refusal.statusCode())) {
                throw new FileChangedException(file);
            }
            throw isRefusal(failure)
                    ? new IOException(failure.getMessage(), failure)
                    : new SourceOutageException(failure);
        }
    }

    @Override
    public FileUploads getUploads() {
        return new S3Uploads(client);
    }

    @Override
    public void close() {
        client.close();
    }

    private InputStream reportProgress(InputStream input) {
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                onProgress.run();
                return super.read(target, offset, length);
            }
        };
    }

    private static boolean isRefusal(RuntimeException failure) {
        return failure instanceof S3Exception refusal
                && refusal.statusCode() < MIN_SERVER_ERROR_STATUS
                && refusal.statusCode() != HttpURLConnection.HTTP_CLIENT_TIMEOUT
                && !(refusal.awsErrorDetails() != null
                        && TIMEOUT_ERROR_CODES.contains(
                                String.valueOf(refusal.awsErrorDetails().errorCode())))
                && !refusal.isThrottlingException();
    }

    static void checkTransient(RuntimeException failure, String operation, String uri) {
        if (isRefusal(failure)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The object store refused to %s '%s': %s".formatted(operation, uri, failure.getMessage()),
                    failure);
        }
    }

    /// HTTP lets a server or a cache ignore `Range`, and some stores ignore `If-Match`.
    private static void checkResponse(SourceFile file, long position, GetObjectResponse response) throws IOException {
        CharMatcher quotes = CharMatcher.is('"');
        if (response.eTag() != null
                && !file.version().isEmpty()
                && !quotes.trimFrom(response.eTag()).equals(quotes.trimFrom(file.version()))) {
            throw new FileChangedException(file);
        }
        if (position > 0 && !String.valueOf(response.contentRange()).startsWith("bytes " + position + "-")) {
            throw new IOException("The object store answered a read at position=%d with Content-Range: %s"
                    .formatted(position, response.contentRange()));
        }
        String range = response.contentRange();
        Long sizeBytes =
                range == null ? response.contentLength() : Longs.tryParse(range.substring(range.indexOf('/') + 1));
        if (sizeBytes != null && sizeBytes != file.sizeBytes()) {
            throw createSizeMismatch(file);
        }
    }

    private static IOException createSizeMismatch(SourceFile file) {
        return new IOException(
                "The object store listed sizeBytes=%d, but returned an object of another size; if it decompresses the object, remove its Content-Encoding"
                        .formatted(file.sizeBytes()));
    }

    private static void checkNames(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            if (Arrays.stream(Property.values()).noneMatch(property -> property.names.contains(name))) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "The source property '%s' is not supported: expected one of %s"
                                .formatted(
                                        name,
                                        Arrays.stream(Property.values())
                                                .map(property -> property.names.getFirst())
                                                .toList()));
            }
        }
    }

    /// The HTTP client would refuse the header with an error that quotes the credential.
    private static void checkCharacters(String name, String value) {
        if (!value.isBlank() && CharMatcher.javaIsoControl().matchesAnyOf(value)) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "The S3 property '%s' contains a line break or another control character".formatted(name));
        }
    }

    private static URI parseEndpoint(String text) {
        String url = text.contains("://") ? text : "https://" + text;
        if (!url.matches("https?://([-.A-Za-z0-9]+|\\[[:0-9A-Fa-f]+])(:\\d{1,5})?/?")) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "The S3 endpoint must have the form https://host[:port]");
        }
        return URI.create(url);
    }
}
