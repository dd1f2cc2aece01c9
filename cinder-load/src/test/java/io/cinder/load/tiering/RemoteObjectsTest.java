package io.cinder.load.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.codec.StoredFormats;
import io.cinder.load.file.FileSource;
import io.cinder.load.file.FileUploads;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.metadata.RemoteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteObjectsTest {
    private static final int OBJECT_BYTES = 1_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 999, 1_000, 1_001, 3_000, 4_321})
    void readsEveryRangeOfFileAcrossItsObjects(int sizeBytes) throws IOException {
        var random = new Random(sizeBytes);
        byte[] contents = new byte[sizeBytes];
        random.nextBytes(contents);
        FileSource files = FileSource.createFactory(directory).openSource(Map.of());
        var file = new RemoteRange(7, -1, 1, 0, 1, 1, 0, sizeBytes, 0);
        var objects = new RemoteObjects(new UnversionedSource(files), "file://" + directory, file, OBJECT_BYTES);

        RemoteObjects.Writer writer = objects.openWriter();
        for (int offset = 0, length; offset < sizeBytes; offset += length) {
            length = random.nextInt(1, Math.min(2_500, sizeBytes - offset) + 1);
            writer.write(ByteBuffer.wrap(contents, offset, length));
        }

        assertThat((int) writer.finishFile()).isEqualTo(StoredFormats.computeChecksum(ByteBuffer.wrap(contents)));
        assertThat(files.listFiles(objects.getDirectoryUri() + "*", 10)).hasSize(Math.ceilDiv(sizeBytes, OBJECT_BYTES));
        for (int count = 0; count < 50; count++) {
            int start = random.nextInt(sizeBytes);
            ByteBuffer target = ByteBuffer.allocate(random.nextInt(1, sizeBytes - start + 1));
            objects.readRange(start, target);
            assertThat(target).isEqualTo(ByteBuffer.wrap(contents, start, target.capacity()));
        }
        objects.deleteObjects();
        assertThat(files.listFiles(objects.getDirectoryUri() + "*", 10)).isEmpty();
    }

    /// Like an object store, it reads a file whose version is not stated, and checks its size.
    private record UnversionedSource(FileSource files) implements FileSource {
        @Override
        public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
            files.visitFiles(pattern, visitor);
        }

        @Override
        public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
            SourceFile listed = files.listFiles(file.uri(), 1).getFirst();
            assertThat(file.sizeBytes()).isEqualTo(listed.sizeBytes());
            files.readRange(listed, position, target);
        }

        @Override
        public void writeFile(String uri, byte[] contents) throws IOException {
            files.writeFile(uri, contents);
        }

        @Override
        public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
            files.writeFileIfAbsent(uri, contents);
        }

        @Override
        public void deleteFile(String uri) throws IOException {
            files.deleteFile(uri);
        }

        @Override
        public FileUploads getUploads() {
            return files.getUploads();
        }
    }
}
