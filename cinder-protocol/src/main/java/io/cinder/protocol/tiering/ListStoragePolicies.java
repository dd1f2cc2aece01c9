package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;
import java.util.Optional;

/// Reads all storage policies and resources.
@TypeId(1946)
public record ListStoragePolicies() implements LinearizableRead<ListStoragePolicies.Response> {
    public record Response(List<StorageResource> resources, List<StoragePolicy> policies) {
        public Optional<StorageResource> findResource(String name) {
            return resources.stream()
                    .filter(resource -> resource.name().equalsIgnoreCase(name))
                    .findFirst();
        }

        public StorageResource getResource(String name) {
            return findResource(name)
                    .orElseThrow(() ->
                            new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown resource '%s'".formatted(name)));
        }

        public StorageResource getResource(long id) {
            return resources.stream()
                    .filter(resource -> resource.id() == id)
                    .findFirst()
                    .orElseThrow(() -> new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown resourceId=" + id));
        }
    }
}
