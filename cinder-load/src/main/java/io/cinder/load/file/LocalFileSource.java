package io.cinder.load.file;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.system.DirectIo;
import io.cinder.core.runtime.system.DurableFiles;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.fileload.SourceFile;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The `file://` paths under a node's import directory. Thread-safe.
final class LocalFileSource implements FileSource {
    private static final String SCHEME = "file://";

    private interface PathVisitor {
        boolean visitPath(Path path) throws IOException;
    }

    private final Path importDirectory;
    private final Path subdirectory;

    LocalFileSource(@Nullable Path importDirectory) {
        this(importDirectory, Path.of(""));
    }

    private LocalFileSource(@Nullable Path importDirectory, Path subdirectory) {
        if (importDirectory == null) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: file:// paths need the node setting import-directory, and s3:// paths need WITH S3 (...)");
        }
        this.importDirectory = importDirectory.toAbsolutePath().normalize();
        this.subdirectory = subdirectory;
    }

    @Override
    public FileSource restrictToSubdirectory(Path child) {
        return new LocalFileSource(importDirectory, subdirectory.resolve(child));
    }

    @Override
    public FileSource bindToTask(TaskActivity activity) {
        return new CancellableFileSource(this, activity, /* usesSockets= */ false);
    }

    @Override
    public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
        var pathPattern = new PathPattern(parsePath(pattern).toString());
        String prefix = pathPattern.getLiteralPrefix();
        Path directory = Path.of(prefix.substring(0, prefix.lastIndexOf('/') + 1));
        // This comes first, so that the answer never tells whether an outside path exists.
        checkInside(
                directory.startsWith(importDirectory.resolve(subdirectory)) || directory.startsWith(resolveRoot()),
                pattern);
        checkResolvesInside(pathPattern.hasWildcard() ? directory : Path.of(prefix), pattern);
        if (!Files.isDirectory(directory)) {
            return;
        }
        resolveLinks(directory, pattern);
        PathVisitor visitMatch = path -> {
            Path realPath = resolveLinks(path, pattern);
            checkNotBackup(realPath, pattern);
            return visitor.test(describeFile(SCHEME + path, realPath));
        };
        if (pathPattern.hasWildcard()) {
            visitMatches(directory, pathPattern, pattern, visitMatch);
        } else if (Files.isRegularFile(Path.of(prefix))) {
            visitMatch.visitPath(Path.of(prefix));
        }
    }

    /// Ignores what cannot hold a match, such as an unreadable `lost+found`.
    private void visitMatches(Path root, PathPattern pattern, String uri, PathVisitor visitor) throws IOException {
        Files.walkFileTree(
                root, Set.of(FileVisitOption.FOLLOW_LINKS), pattern.getMaxDepth(), new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
                            throws IOException {
                        checkLink(path);
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
                        checkLink(path);
                        boolean isMatch = !attributes.isDirectory()
                                && !attributes.isOther()
                                && pattern.matchesPath(path.toString());
                        return !isMatch || visitor.visitPath(path)
                                ? FileVisitResult.CONTINUE
                                : FileVisitResult.TERMINATE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
                        checkLink(path);
                        if (pattern.matchesPath(path.toString()) || pattern.mayMatchBelow(path)) {
                            throw failure;
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    // The result would otherwise tell a user what the directory of another table contains.
                    private void checkLink(Path path) throws IOException {
                        boolean isAboveMatches = path.getNameCount() - root.getNameCount() < pattern.getMaxDepth();
                        if (isRestricted()
                                && Files.isSymbolicLink(path)
                                && (pattern.matchesPath(path.toString())
                                        || (isAboveMatches && pattern.mayMatchBelow(path)))) {
                            checkResolvesInside(path, uri);
                        }
                    }
                });
    }

    @Override
    public Object readFileKey(SourceFile file) throws IOException {
        Path path = parsePath(file.uri());
        Object inode = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        return inode != null ? inode : path.toRealPath();
    }

    /// The current time admits the copies that other nodes already have, and the file's own time a file server whose
    /// clock is ahead.
    @Override
    public SourceFile limitChangeTime(SourceFile file) throws IOException {
        return file.withMaxChangeTime(Math.max(
                readChangeTimeNanos(parsePath(file.uri())),
                FileTime.from(Instant.now()).to(TimeUnit.NANOSECONDS)));
    }

    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        Path path = resolveLinks(parsePath(file.uri()), file.uri());
        checkNotBackup(path, file.uri());
        try {
            if (isRestricted()) {
                Path directory = importDirectory.toRealPath();
                DirectIo.readFully(path, new LinkFreeOpener(directory, directory.relativize(path)), position, target);
            } else {
                DirectIo.readFully(path, position, target);
            }
        } catch (EOFException _) {
            throw new FileChangedException(file);
        }
        // A write updates the modification time before the contents, so a check after the read sees every change.
        if (!describeFile(file.uri(), path)
                        .withMaxChangeTime(file.maxChangeTimeNanos())
                        .equals(file)
                || (file.maxChangeTimeNanos() != 0 && readChangeTimeNanos(path) > file.maxChangeTimeNanos())) {
            throw new FileChangedException(file);
        }
    }

    @Override
    public void writeFile(String uri, byte[] contents) throws IOException {
        DurableFiles.writePrivateFile(prepareOutputPath(uri), contents);
    }

    @Override
    public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
        DurableFiles.writePrivateFileIfAbsent(prepareOutputPath(uri), contents);
    }

    @Override
    public void deleteFile(String uri) throws IOException {
        Path path = parsePath(uri);
        Path directory = requireNonNull(path.getParent());
        resolveLinks(directory, uri);
        Files.deleteIfExists(path);
        DurableFiles.syncPath(directory);
    }

    @Override
    public FileUploads getUploads() {
        return new LocalUploads(this);
    }

    /// Creates `path`, which is a sibling of a result of [#prepareOutputPath].
    FileChannel createFile(Path path, String uri) throws IOException {
        Path root = importDirectory.toRealPath();
        Path realPath = resolveLinks(requireNonNull(path.getParent()), uri).resolve(path.getFileName());
        return new LinkFreeOpener(root, root.relativize(realPath))
                .openChannel(Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
    }

    /// Checks that the file is inside, and creates its directory.
    Path prepareOutputPath(String uri) throws IOException {
        Path path = parsePath(uri);
        checkResolvesInside(path, uri);
        DurableFiles.createDirectories(requireNonNull(path.getParent()));
        return path;
    }

    /// Checks a path that need not exist. A link without a target counts as outside, so that the answer never tells
    /// whether an outside path exists.
    private void checkResolvesInside(Path path, String uri) throws IOException {
        Path ancestor = path;
        while (!Files.exists(ancestor, LinkOption.NOFOLLOW_LINKS)) {
            ancestor = requireNonNull(ancestor.getParent());
        }
        checkInside(
                Files.exists(ancestor)
                        && ancestor.toRealPath()
                                .resolve(ancestor.relativize(path))
                                .startsWith(resolveRoot()),
                uri);
    }

    private boolean isRestricted() {
        return !subdirectory.toString().isEmpty();
    }

    /// A repository can hold any database, in whichever subdirectory it lies.
    private void checkNotBackup(Path realPath, String uri) throws IOException {
        if (isRestricted() && isBackupFile(realPath)) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED, "Access denied: '%s' matches a file of a backup".formatted(uri));
        }
    }

    private static boolean isBackupFile(Path path) throws IOException {
        try (var input = new DataInputStream(Files.newInputStream(path))) {
            // Text can start with the same letters, but not continue with the zero bytes of a format version.
            return input.readInt() == Repository.FILE_MAGIC && input.readShort() == 0;
        } catch (EOFException _) {
            return false;
        }
    }

    Path parsePath(String uri) {
        if (!uri.startsWith(SCHEME + "/") || uri.indexOf('\0') >= 0) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid path '%s': expected file:///absolute/path, or s3://bucket/key and WITH S3 (...)"
                            .formatted(uri));
        }
        Path path = Path.of("/");
        for (Path name : Path.of(uri.substring(SCHEME.length()))) {
            // The operating system takes the parent of the link's target. An outside path must not be probed.
            if (name.toString().equals("..")
                    && path.startsWith(importDirectory.resolve(subdirectory))
                    && Files.isSymbolicLink(path)) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Invalid path '%s': '..' follows a symbolic link; write the path without '..'".formatted(uri));
            }
            path = path.resolve(name).normalize();
        }
        return path;
    }

    /// Does not follow links in `subdirectory`, because they could lead to the files of another table.
    private Path resolveRoot() throws IOException {
        return importDirectory.toRealPath().resolve(subdirectory);
    }

    /// @param uri appears in a denial instead of `path`, which could reveal the name of an outside file
    Path resolveLinks(Path path, String uri) throws IOException {
        Path realPath = path.toRealPath();
        checkInside(realPath.startsWith(resolveRoot()), uri);
        return realPath;
    }

    private void checkInside(boolean isInside, String uri) {
        if (!isInside) {
            throw new CinderException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: '%s' is not a file under the import directory %s"
                            .formatted(uri, importDirectory.resolve(subdirectory)));
        }
    }

    private static SourceFile describeFile(String uri, Path realPath) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(realPath, BasicFileAttributes.class);
        return new SourceFile(
                uri, attributes.size(), attributes.lastModifiedTime().toString());
    }

    private static long readChangeTimeNanos(Path path) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }
}
