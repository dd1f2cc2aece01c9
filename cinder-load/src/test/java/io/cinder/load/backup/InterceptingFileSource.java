package io.cinder.load.backup;

import io.cinder.load.file.FileSource;
import io.cinder.protocol.fileload.SourceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/// Runs a test's actions around each write of `delegate`.
final class InterceptingFileSource implements FileSource {
    interface Action {
        void run() throws IOException;
    }

    Action beforeWrite = () -> {};
    Action afterWrite = () -> {};

    private final FileSource delegate;

    InterceptingFileSource(FileSource delegate) {
        this.delegate = delegate;
    }

    @Override
    public void visitFiles(String pattern, Predicate<SourceFile> visitor) throws IOException {
        delegate.visitFiles(pattern, visitor);
    }

    @Override
    public void readRange(SourceFile file, long position, ByteBuffer target) throws IOException {
        delegate.readRange(file, position, target);
    }

    @Override
    public void writeFile(String uri, byte[] contents) throws IOException {
        interceptWrite(() -> delegate.writeFile(uri, contents));
    }

    @Override
    public void writeFileIfAbsent(String uri, byte[] contents) throws IOException {
        interceptWrite(() -> delegate.writeFileIfAbsent(uri, contents));
    }

    @Override
    public void deleteFile(String uri) throws IOException {
        delegate.deleteFile(uri);
    }

    private void interceptWrite(Action write) throws IOException {
        beforeWrite.run();
        write.run();
        afterWrite.run();
    }
}
