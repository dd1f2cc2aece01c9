package io.cinder.cli.command;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;

/// Identifies the bytes from which a file's labels were derived. Other bytes must not commit under those labels,
/// because a rerun would not find them.
record FileContent(Path path, long sizeBytes, HashCode hash) {
    static HashingInputStream openHashingStream(Path path) throws IOException {
        return new HashingInputStream(Hashing.murmur3_128(), Files.newInputStream(path));
    }

    /// Returns a body that fails before its last bytes if the file has changed. A node discards an incomplete body.
    BodyPublisher createBody() {
        return sizeBytes == 0
                ? BodyPublishers.noBody()
                : BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(this::openCheckedStream), sizeBytes);
    }

    private InputStream openCheckedStream() {
        try {
            return new CheckedStream(openHashingStream(path));
        } catch (IOException failure) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, "Cannot read the file again: " + failure, failure);
        }
    }

    private final class CheckedStream extends InputStream {
        private final HashingInputStream file;
        private long remainingBytes = sizeBytes;

        CheckedStream(HashingInputStream file) {
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (remainingBytes == 0) {
                return -1;
            }
            int count = (int) Math.min(length, remainingBytes);
            remainingBytes -= count;
            if (file.readNBytes(target, offset, count) < count
                    || (remainingBytes == 0 && (file.read() >= 0 || !file.hash().equals(hash)))) {
                close();
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "The file changed during its load; run the command again when the file is complete");
            }
            return count;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
