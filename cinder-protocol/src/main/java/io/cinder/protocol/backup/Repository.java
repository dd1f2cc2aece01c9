package io.cinder.protocol.backup;

import java.util.Map;
import java.util.UUID;

/// A directory or an S3 prefix that holds snapshots.
///
/// @param location a URI without a trailing slash
/// @param properties the encrypted endpoint and credentials of an object store; empty for a directory
/// @param id also stored at `location`, so that a node with another directory at that path does not use it
public record Repository(String name, String location, Map<String, String> properties, UUID id, boolean isReadOnly) {
    /// `CBAK`. Each file starts with this and its format version.
    public static final int FILE_MAGIC = 0x4342414b;

    /// Omits the credentials.
    @Override
    public String toString() {
        return "Repository[name=%s, location=%s]".formatted(name, location);
    }
}
