package io.cinder.load.file;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.SourceFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The `file://` paths under a node's import directory. Thread-safe.
final class LocalFileSource implements FileSource {
    private static final String SCHEME = "file://";

    private final Path importDirectory;

    LocalFileSource(@Nullable Path importDirectory) {
        if (importDirectory == null) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: file:// paths need the node setting import-directory, and s3:// paths need WITH S3 (...)");
        }
        this.importDirectory = importDirectory.toAbsolutePath().normalize();
    }

    @Override
    public List<SourceFile> listFiles(String pattern, int maxCount) throws IOException {
        var pathPattern = new PathPattern(parsePath(pattern).toString());
        String prefix = pathPattern.getLiteralPrefix();
        Path directory = Path.of(prefix.substring(0, prefix.lastIndexOf('/') + 1));
        // This comes first, so that the answer never tells whether an outside path exists.
        checkInside(
                directory.startsWith(importDirectory) || directory.startsWith(importDirectory.toRealPath()), pattern);
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        resolveLinks(directory);
        Map<Path, SourceFile> filesByRealPath = new LinkedHashMap<>();
        try (Stream<Path> paths = Files.find(
                directory,
                pathPattern.getMaxDepth(),
                (path, attributes) ->
                        !attributes.isDirectory() && !attributes.isOther() && pathPattern.matchesPath(path.toString()),
                FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.limit(maxCount).toList()) {
                Path realPath = resolveLinks(path);
                SourceFile duplicate = filesByRealPath.put(realPath, describeFile(SCHEME + path, realPath));
                if (duplicate != null) {
                    throw new CinderException(
                            ErrorCode.INVALID_ARGUMENT,
                            "'%s' matches one file twice through a symbolic link, as '%s' and as '%s'"
                                    .formatted(pattern, duplicate.uri(), SCHEME + path));
                }
            }
        } catch (UncheckedIOException failure) {
            throw requireNonNull(failure.getCause());
        }
        return List.copyOf(filesByRealPath.values());
    }

    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        Path path = resolveLinks(parsePath(file.uri()));
        try {
            DirectFileReader.readFully(path, position, target);
        } catch (EOFException _) {
            throw new FileChangedException(file);
        }
        // A write updates the modification time before the contents, so a check after the read sees every change.
        if (!describeFile(file.uri(), path).equals(file)) {
            throw new FileChangedException(file);
        }
    }

    private static Path parsePath(String uri) {
        if (!uri.startsWith(SCHEME + "/") || uri.indexOf('\0') >= 0) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid path '%s': expected file:///absolute/path, or s3://bucket/key and WITH S3 (...)"
                            .formatted(uri));
        }
        return Path.of(uri.substring(SCHEME.length())).normalize();
    }

    private Path resolveLinks(Path path) throws IOException {
        Path realPath = path.toRealPath();
        checkInside(realPath.startsWith(importDirectory.toRealPath()), SCHEME + path);
        return realPath;
    }

    private void checkInside(boolean isInside, String uri) {
        if (!isInside) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: '%s' is not a file under the import directory %s".formatted(uri, importDirectory));
        }
    }

    private static SourceFile describeFile(String uri, Path realPath) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(realPath, BasicFileAttributes.class);
        return new SourceFile(
                uri, attributes.size(), attributes.lastModifiedTime().toString());
    }
}
