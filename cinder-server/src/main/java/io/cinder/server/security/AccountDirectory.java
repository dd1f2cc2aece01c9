package io.cinder.server.security;

import io.cinder.protocol.user.UserAccount;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Finds the accounts other than root. Any thread may call it.
@FunctionalInterface
public interface AccountDirectory {
    CompletableFuture<Optional<UserAccount>> findAccount(String userName);
}
