package io.cinder.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.load.file.FileSource;
import io.cinder.load.file.SourceOutageException;
import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/// The files that all nodes can read. Some reads and writes fail, as those of an object store do.
public final class SimulatedFileStore implements FileSource {
    private static final double FAILURE_PROBABILITY = 0.005;

    /// Runs before each read, on the worker of the reading node.
    public interface ReadFault {
        void injectFault(SourceFile file) throws IOException;
    }

    private final RandomGenerator random;
    private final Map<String, byte[]> contentsByUri = new TreeMap<>();
    private ReadFault readFault = _ -> {};
    private boolean isThrottlingWrites;

    SimulatedFileStore(RandomGenerator random) {
        this.random = random;
    }

    public void addFile(String uri, String contents) {
        contentsByUri.put(uri, contents.getBytes(UTF_8));
    }

    public void setReadFault(ReadFault fault) {
        readFault = fault;
    }

    public void setThrottlingWrites(boolean isThrottling) {
        isThrottlingWrites = isThrottling;
    }

    /// Flips one bit of each file that `uriFilter` accepts, and keeps its version.
    public void corruptFiles(Predicate<String> uriFilter) {
        contentsByUri.forEach((uri, contents) -> {
            if (uriFilter.test(uri)) {
                contents[contents.length / 2] ^= 1;
            }
        });
    }

    @Override
    public void writeFile(String uri, byte[] contents) throws IOException {
        if (isThrottlingWrites) {
            throw new SourceOutageException(new IOException("Simulated throttling of a write of uri=" + uri));
        }
        contentsByUri.put(uri, contents);
        if (random.nextDouble() < FAILURE_PROBABILITY) {
            throw new IOException("Simulated loss of the response to a write of uri=" + uri);
        }
    }

    @Override
    public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
        writeFile(uri, contentsByUri.getOrDefault(uri, contents));
    }

    @Override
    public void deleteFile(String uri) {
        contentsByUri.remove(uri);
    }

    /// A pattern is a prefix, with an optional final `*`.
    @Override
    public void visitFiles(String pattern, Predicate<SourceFile> visitor) {
        var _ = contentsByUri.entrySet().stream()
                .filter(file -> file.getKey().startsWith(pattern.replaceFirst("\\*$", "")))
                .map(file -> new SourceFile(file.getKey(), file.getValue().length, "1"))
                .allMatch(visitor);
    }

    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        readFault.injectFault(file);
        if (random.nextDouble() < FAILURE_PROBABILITY) {
            throw new IOException("Simulated read failure of uri=" + file.uri());
        }
        target.put(requireNonNull(contentsByUri.get(file.uri())), Math.toIntExact(position), target.remaining());
    }
}
