package io.cinder.load.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/// The uploads of a [CancellableFileSource]. A cancelled task cannot discard its upload by closing it.
record CancellableUploads(FileUploads uploads, CancellableFileSource calls) implements FileUploads {
    @Override
    public Upload startUpload(String uri) throws IOException {
        Upload upload = calls.runCall(() -> uploads.startUpload(uri));
        return new Upload() {
            @Override
            public void write(ByteBuffer bytes) throws IOException {
                calls.runCall(() -> {
                    upload.write(bytes);
                    return uri;
                });
            }

            @Override
            public String finish() throws IOException {
                return calls.runCall(upload::finish);
            }

            @Override
            public void close() throws IOException {
                calls.runCall(() -> {
                    upload.close();
                    return uri;
                });
            }
        };
    }

    @Override
    public void publishUpload(String uri, String token) throws IOException {
        calls.runCall(() -> {
            uploads.publishUpload(uri, token);
            return uri;
        });
    }

    @Override
    public boolean isUploadReachable(String uri) throws IOException {
        return calls.runCall(() -> uploads.isUploadReachable(uri));
    }

    @Override
    public void discardUploads(String directoryUri, Predicate<String> isDiscarded) throws IOException {
        calls.runCall(() -> {
            uploads.discardUploads(directoryUri, isDiscarded);
            return directoryUri;
        });
    }
}
