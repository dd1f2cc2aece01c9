package io.cinder.load.file;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.system.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Predicate;

/// Uploads as hidden files beside their targets, which a rename publishes.
record LocalUploads(LocalFileSource source) implements FileUploads {
    private static final String PREFIX = ".";
    private static final String SUFFIX = ".upload";

    @Override
    public Upload startUpload(String uri) throws IOException {
        Path path = getUploadPath(source.prepareOutputPath(uri));
        FileChannel channel = source.createFile(path, uri);
        return new Upload() {
            @Override
            public void write(ByteBuffer bytes) throws IOException {
                while (bytes.hasRemaining()) {
                    channel.write(bytes);
                }
            }

            @Override
            public String finish() throws IOException {
                channel.force(/* metaData= */ true);
                channel.close();
                DurableFiles.syncPath(requireNonNull(path.getParent()));
                isFinished = true;
                return "";
            }

            private boolean isFinished;

            @Override
            public void close() throws IOException {
                channel.close();
                if (!isFinished) {
                    Files.deleteIfExists(path);
                }
            }
        };
    }

    @Override
    public void publishUpload(String uri, String token) throws IOException {
        Path path = source.prepareOutputPath(uri);
        Files.move(getUploadPath(path), path, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(requireNonNull(path.getParent()));
    }

    @Override
    public boolean isUploadReachable(String uri) {
        return Files.exists(getUploadPath(source.parsePath(uri)));
    }

    @Override
    public void discardUploads(String directoryUri, Predicate<String> isDiscarded) throws IOException {
        Path directory = source.resolveLinks(source.parsePath(directoryUri), directoryUri);
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, PREFIX + "*" + SUFFIX)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (isDiscarded.test(name.substring(PREFIX.length(), name.length() - SUFFIX.length()))) {
                    Files.deleteIfExists(path);
                }
            }
        }
    }

    private static Path getUploadPath(Path target) {
        return target.resolveSibling(PREFIX + target.getFileName() + SUFFIX);
    }
}
