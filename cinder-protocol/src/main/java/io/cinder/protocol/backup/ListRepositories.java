package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;
import java.util.Optional;

/// Reads all repositories, ordered by name.
@TypeId(872)
public record ListRepositories() implements LinearizableRead<ListRepositories.Response> {
    public record Response(List<Repository> repositories) {
        public Optional<Repository> findRepository(String name) {
            return repositories.stream()
                    .filter(repository -> repository.name().equalsIgnoreCase(name))
                    .findFirst();
        }

        public Repository getRepository(String name) {
            return findRepository(name)
                    .orElseThrow(() ->
                            new CinderException(ErrorCode.INVALID_ARGUMENT, "Unknown repository '%s'".formatted(name)));
        }
    }
}
