package io.cinder.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cinder.load.file.FileChangedException;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.protocol.fileload.SourceFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// The store of a storage resource. It fails requests, loses responses, and damages bytes in both directions. It also
/// checks that no object is written twice, and that none is deleted in a later cluster epoch than that of its writer.
public final class SimulatedObjectStore {
    private static final double FAULT_PROBABILITY = 0.01;

    private record StoredObject(byte[] contents, int epoch) {}

    private final RandomGenerator random;
    private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
    private final NavigableMap<String, StoredObject> unpublishedUploads = new TreeMap<>();
    private final Set<String> startedUris = new HashSet<>();
    private boolean hasFaults;
    private boolean isDown;

    SimulatedObjectStore(RandomGenerator random) {
        this.random = random;
    }

    public void setFaults(boolean newHasFaults, boolean newIsDown) {
        hasFaults = newHasFaults;
        isDown = newIsDown;
    }

    /// Returns the URIs of the objects and unpublished uploads from the cluster epoch `minEpoch` on.
    public List<String> listUris(int minEpoch) {
        return Stream.concat(objects.entrySet().stream(), unpublishedUploads.entrySet().stream())
                .filter(object -> object.getValue().epoch() >= minEpoch)
                .map(Map.Entry::getKey)
                .toList();
    }

    /// Returns the client of a node in `epoch`.
    FileSource openClient(int epoch) {
        return new Client(epoch);
    }

    private boolean drawFault() {
        return hasFaults && random.nextDouble() < FAULT_PROBABILITY;
    }

    private void injectFailure(String uri) throws IOException {
        if (isDown || drawFault()) {
            throw new IOException("Simulated failure of a request for uri=" + uri);
        }
    }

    private byte[] injectDamage(byte[] bytes) {
        if (bytes.length > 0 && drawFault()) {
            // Nothing reads the last 16 bytes of a chunk's extent, so this is not always noticed.
            bytes[random.nextInt(bytes.length)] ^= 1;
        }
        return bytes;
    }

    private final class Client implements FileSource, FileUploads {
        private final int epoch;

        Client(int epoch) {
            this.epoch = epoch;
        }

        @Override
        public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
            injectFailure(pattern);
            var _ = listUris(objects, pattern.substring(0, pattern.indexOf('*'))).stream()
                    .map(uri ->
                            new SourceFile(uri, requireNonNull(objects.get(uri)).contents().length, ""))
                    .allMatch(visitor);
        }

        @Override
        public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
            injectFailure(file.uri());
            StoredObject object = objects.get(file.uri());
            if (object == null || object.contents().length != file.sizeBytes()) {
                throw new FileChangedException(file);
            }
            target.put(injectDamage(
                    Arrays.copyOfRange(object.contents(), (int) position, (int) position + target.remaining())));
        }

        @Override
        public void writeFile(String uri, byte[] contents) throws IOException {
            injectFailure(uri);
            objects.put(uri, new StoredObject(contents, epoch));
            injectFailure(uri);
        }

        @Override
        public void writeFileIfAbsent(String uri, byte[] contents) {
            throw new UnsupportedOperationException("Each object has one writer");
        }

        @Override
        public void deleteFile(String uri) throws IOException {
            injectFailure(uri);
            StoredObject deleted = objects.remove(uri);
            if (deleted != null && deleted.epoch() != epoch) {
                throw new AssertionError(
                        "A node of epoch=%d deleted uri=%s from epoch=%d".formatted(epoch, uri, deleted.epoch()));
            }
            injectFailure(uri);
        }

        @Override
        public FileUploads getUploads() {
            return this;
        }

        @Override
        public Upload startUpload(String uri) throws IOException {
            injectFailure(uri);
            if (!startedUris.add(uri)) {
                throw new AssertionError("uri=%s is written twice".formatted(uri));
            }
            unpublishedUploads.put(uri, new StoredObject(new byte[0], epoch));
            var contents = new ByteArrayOutputStream();
            return new Upload() {
                @Override
                public void write(ByteBuffer bytes) throws IOException {
                    injectFailure(uri);
                    contents.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
                }

                @Override
                public String finish() {
                    unpublishedUploads.put(uri, new StoredObject(injectDamage(contents.toByteArray()), epoch));
                    return "";
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void publishUpload(String uri, String token) throws IOException {
            injectFailure(uri);
            objects.put(uri, requireNonNull(unpublishedUploads.remove(uri)));
            injectFailure(uri);
        }

        @Override
        public boolean isUploadReachable(String uri) {
            return true;
        }

        @Override
        public void discardUploads(String directoryUri, Predicate<String> isDiscarded) throws IOException {
            injectFailure(directoryUri);
            listUris(unpublishedUploads, directoryUri).forEach(unpublishedUploads::remove);
        }

        private static List<String> listUris(NavigableMap<String, StoredObject> stored, String prefix) {
            return List.copyOf(
                    stored.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
        }
    }
}
