package io.cinder.coordinator.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// Serves the files of a checkpoint to a follower, on workers. A request fails once a newer snapshot has replaced it.
final class CheckpointSource {
    @TypeId(3)
    record ListFiles(long snapshotIndex) implements Request<Manifest> {}

    /// @param generation within one generation, an immutable file's name identifies its contents
    record Manifest(long generation, Map<String, Long> sizesByName) {}

    @TypeId(4)
    record ReadFile(long snapshotIndex, String fileName, long offset) implements Request<FileChunk> {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    record FileChunk(ByteBuffer bytes) {}

    private final MemberContext context;
    private final Disk disk;

    CheckpointSource(MemberContext context) {
        this.context = context;
        this.disk = context.environment().disk();
    }

    /// Returns the path of `fileName`, which comes from a peer, in `directory`.
    static String resolveFile(String directory, String fileName) {
        checkArgument(fileName.matches("\\w[\\w.-]*"), "Invalid checkpoint fileName=%s", fileName);
        return directory + "/" + fileName;
    }

    CompletableFuture<Manifest> listFiles(ListFiles request, long generation) {
        String directory = CheckpointDirectories.getSnapshotPath(request.snapshotIndex());
        return readCheckpoint(() -> {
            Map<String, Long> sizesByName = new LinkedHashMap<>();
            for (String fileName : disk.listDirectory(directory)) {
                try (DiskFile file = disk.openFile(resolveFile(directory, fileName))) {
                    sizesByName.put(fileName, file.getSizeBytes());
                }
            }
            return new Manifest(generation, sizesByName);
        });
    }

    CompletableFuture<FileChunk> readFile(ReadFile request) {
        String directory = CheckpointDirectories.getSnapshotPath(request.snapshotIndex());
        return readCheckpoint(() -> {
            try (DiskFile file = disk.openFile(resolveFile(directory, request.fileName()))) {
                long remainingBytes = file.getSizeBytes() - request.offset();
                ByteBuffer bytes = ByteBuffer.allocate(
                        Math.clamp(remainingBytes, 1, context.config().transferChunkBytes()));
                file.readFully(request.offset(), bytes);
                return new FileChunk(bytes.flip());
            }
        });
    }

    private <T> CompletableFuture<T> readCheckpoint(Callable<T> reader) {
        return context.runInBackground(() -> {
            try {
                return reader.call();
            } catch (IOException failure) {
                throw new CinderException(
                        ErrorCode.DISK_FAILURE, "The checkpoint was replaced or is unreadable: " + failure, failure);
            }
        });
    }
}
