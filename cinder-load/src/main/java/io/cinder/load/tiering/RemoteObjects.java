package io.cinder.load.tiering;

import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.load.file.OutageRetries;
import io.cinder.load.file.SourceOutageException;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.storage.segment.SegmentOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// The objects of one remote file. Every call blocks.
///
///     LOCATION/TABLET_ID/FILE_ID/N    the bytes from `N * objectBytes` on
///
/// @param objectBytes the size of each object but the last
record RemoteObjects(FileSource source, String location, RemoteRange file, long objectBytes) {
    /// A part of the format.
    static final long OBJECT_BYTES = 1L << 30;

    RemoteObjects withFile(RemoteRange newFile) {
        return new RemoteObjects(source, location, newFile, objectBytes);
    }

    String getDirectoryUri() {
        return location + "/" + file.getDirectory();
    }

    /// Fills `target` with the bytes of the file from `offset` on, and repeats requests during a short outage.
    void readRange(long offset, ByteBuffer target) throws IOException {
        var retries = new OutageRetries();
        for (int position = 0; position < target.remaining(); ) {
            try {
                position += readFromObject(
                        offset + position, target.slice(target.position() + position, target.remaining() - position));
            } catch (SourceOutageException outage) {
                retries.pauseOrThrow(outage);
            }
        }
    }

    /// Reads into `target` up to the end of the object at `offset`, and returns the number of bytes.
    int readFromObject(long offset, ByteBuffer target) throws IOException {
        long objectIndex = offset / objectBytes;
        long sizeBytes = Math.min(objectBytes, file.sizeBytes() - objectIndex * objectBytes);
        int length = (int) Math.min(target.remaining(), objectBytes - offset % objectBytes);
        source.readRange(
                new SourceFile(getDirectoryUri() + objectIndex, sizeBytes, ""),
                offset % objectBytes,
                target.limit(length));
        return length;
    }

    /// Deletes whatever a complete or failed write has left.
    void deleteObjects() throws IOException {
        source.getUploads().discardUploads(getDirectoryUri(), _ -> true);
        for (SourceFile object : source.listFiles(getDirectoryUri() + "*", Integer.MAX_VALUE)) {
            source.deleteFile(object.uri());
        }
    }

    /// The objects of a writer that fails stay until [#deleteObjects].
    Writer openWriter() {
        return new Writer();
    }

    final class Writer implements SegmentOutput {
        private final FileUploads uploads = source.getUploads();
        private final CRC32C checksum = new CRC32C();
        private FileUploads.@Nullable Upload upload;
        private long sizeBytes;

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            checksum.update(bytes.duplicate());
            for (int position = 0; position < bytes.remaining(); ) {
                int length = (int) Math.min(bytes.remaining() - position, objectBytes - sizeBytes % objectBytes);
                upload = upload != null ? upload : uploads.startUpload(getDirectoryUri() + sizeBytes / objectBytes);
                upload.write(bytes.slice(bytes.position() + position, length));
                position += length;
                sizeBytes += length;
                if (sizeBytes % objectBytes == 0) {
                    publishObject();
                }
            }
        }

        /// Publishes the last object, and returns the CRC32C of the file.
        long finishFile() throws IOException {
            publishObject();
            return checksum.getValue();
        }

        private void publishObject() throws IOException {
            if (upload != null) {
                uploads.publishUpload(getDirectoryUri() + (sizeBytes - 1) / objectBytes, upload.finish());
                upload = null;
            }
        }
    }
}
