package io.cinder.protocol.tiering;

import java.util.Map;

/// A prefix in an object store, under which only this cluster writes.
///
/// @param id 0 until the coordinators have assigned it
/// @param location a URI without a trailing slash
/// @param properties the endpoint, and the encrypted credentials
public record StorageResource(long id, String name, String location, Map<String, String> properties) {
    /// Omits the credentials.
    @Override
    public String toString() {
        return "StorageResource[name=%s, location=%s]".formatted(name, location);
    }
}
