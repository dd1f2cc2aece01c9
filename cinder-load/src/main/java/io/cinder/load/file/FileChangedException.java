package io.cinder.load.file;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.SourceFile;

/// A file was changed after its job listed it. Its splits could mix both versions, so the job fails.
public final class FileChangedException extends CinderException {
    public FileChangedException(SourceFile listed) {
        super(
                ErrorCode.MALFORMED_INPUT,
                "The file changed during the load; it was listed with sizeBytes=%d and version=%s"
                        .formatted(listed.sizeBytes(), listed.version()));
    }
}
