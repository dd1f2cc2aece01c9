package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectIoTest {
    private final byte[] contents = new byte[1_200_001];
    private Path path;

    @BeforeEach
    void createFile(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(contents);
        path = Files.write(directory.resolve("input"), contents);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 1200001", "4095, 2", "4096, 524288", "7, 1100000", "1200000, 1"})
    void readsRangeAtAnyAlignment(int position, int length) throws IOException {
        ByteBuffer target = ByteBuffer.allocate(3 + length).position(3);

        DirectIo.readFully(path, position, target);

        assertThat(target.flip().position(3)).isEqualTo(ByteBuffer.wrap(contents, position, length));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 1200001", "4096, 524288", "7, 1100000"})
    void appendsUncachedRangeAtAnyAlignment(int position, int length, @TempDir Path directory) throws IOException {
        try (LocalDisk disk = LocalDisk.open(directory);
                DiskFile file = disk.createFile("output")) {
            file.writeFully(0, ByteBuffer.wrap(contents, 0, position));
            file.writeUncached(position, ByteBuffer.wrap(contents, position, length));

            assertThat(file.readAllBytes()).isEqualTo(ByteBuffer.wrap(contents, 0, position + length));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1200002", "1200001, 1", "2000000, 1"})
    void failsForRangeBeyondEndOfFile(int position, int length) {
        assertThatThrownBy(() -> DirectIo.readFully(path, position, ByteBuffer.allocate(length)))
                .isInstanceOf(EOFException.class);
    }
}
