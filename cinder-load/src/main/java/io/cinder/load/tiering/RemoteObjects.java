package io.cinder.load.tiering;

import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.load.file.OutageRetries;
import io.cinder.load.file.SourceOutageException;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.tiering.StorageResource;
import io.cinder.storage.segment.SegmentOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// The objects of one remote file. Every call blocks.
///
///     LOCATION/TABLET_ID/FILE_ID/N    the bytes from `N * objectBytes` on
///     LOCATION/TABLET_ID/FILE_ID/verified-EPOCH-FIRST_VERSION-LAST_VERSION-PURGE_INDEX-SIZE_BYTES-INDEX_BYTES
///
/// The second is empty, and follows the read-back. It describes the file to coordinators that have lost its log
/// entries.
///
/// @param objectBytes the size of each object but the last
record RemoteObjects(FileSource source, String location, RemoteRange file, long objectBytes) {
    /// A part of the format.
    static final long OBJECT_BYTES = 1L << 30;

    private static final Pattern MARKER_PATH =
            Pattern.compile("/(\\p{XDigit}{16})/verified-(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\d+)$");

    /// Returns the files of a tablet that have their marker and all their bytes.
    static List<RemoteRange> listVerifiedFiles(FileSource source, StorageResource resource, long tabletId)
            throws IOException {
        List<SourceFile> objects =
                source.listFiles("%s/%d/*/*".formatted(resource.location(), tabletId), Integer.MAX_VALUE);
        Map<String, Long> sizesByDirectory = new HashMap<>();
        objects.forEach(object -> sizesByDirectory.merge(getParentUri(object), object.sizeBytes(), Long::sum));
        List<RemoteRange> files = new ArrayList<>();
        for (SourceFile object : objects) {
            Matcher marker = MARKER_PATH.matcher(object.uri());
            if (marker.find()
                    && Objects.equals(sizesByDirectory.get(getParentUri(object)), Long.valueOf(marker.group(6)))) {
                files.add(new RemoteRange(
                        tabletId,
                        Long.parseUnsignedLong(marker.group(1), 16),
                        resource.id(),
                        Integer.parseInt(marker.group(2)),
                        Long.parseLong(marker.group(3)),
                        Long.parseLong(marker.group(4)),
                        Long.parseLong(marker.group(5)),
                        Long.parseLong(marker.group(6)),
                        Integer.parseInt(marker.group(7))));
            }
        }
        return files;
    }

    private static String getParentUri(SourceFile object) {
        return object.uri().substring(0, object.uri().lastIndexOf('/'));
    }

    void writeMarker() throws IOException {
        source.writeFile(
                "%sverified-%d-%d-%d-%d-%d-%d"
                        .formatted(
                                getDirectoryUri(),
                                file.epoch(),
                                file.firstVersion(),
                                file.lastVersion(),
                                file.purgeIndex(),
                                file.sizeBytes(),
                                file.indexBytes()),
                new byte[0]);
    }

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
