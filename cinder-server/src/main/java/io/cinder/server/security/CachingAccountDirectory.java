package io.cinder.server.security;

import com.google.common.collect.Maps;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.user.ReadUsers;
import io.cinder.protocol.user.UserAccount;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// A node's copy of the replicated accounts. Any thread may call it; refreshes run on the event loop.
///
/// A lookup uses a copy that was read at most [#MAX_STALENESS] before it, and otherwise waits for a new one. A node
/// that is cut off from the coordinators therefore stops accepting revoked credentials, and an idle node sends nothing.
public final class CachingAccountDirectory implements AccountDirectory {
    /// A statement that changes an account waits this long, so that every node applies the change once it returns.
    public static final Duration MAX_STALENESS = Duration.ofMillis(500);

    /// Outlasts an election.
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final CoordinatorClient coordinator;
    private volatile Copy copy;
    private CompletableFuture<Copy> refresh;

    /// @param expiryNanos measured from the time at which the read was sent
    private record Copy(long version, Map<String, UserAccount> accounts, long expiryNanos) {}

    public CachingAccountDirectory(Scheduler scheduler, CoordinatorClient coordinator) {
        this.scheduler = scheduler;
        this.coordinator = coordinator;
        this.copy = new Copy(0, Map.of(), scheduler.getNanoTime());
        this.refresh = CompletableFuture.completedFuture(copy);
    }

    @Override
    public CompletableFuture<Optional<UserAccount>> findAccount(String userName) {
        return getCopyValidAt(scheduler.getNanoTime())
                .thenApply(valid -> Optional.ofNullable(valid.accounts().get(userName)));
    }

    private CompletableFuture<Copy> getCopyValidAt(long lookupNanos) {
        Copy current = copy;
        long remainingNanos = current.expiryNanos() - lookupNanos;
        // Refreshing before expiry keeps the read off the path of a steady stream of requests.
        if (remainingNanos < MAX_STALENESS.toNanos() / 2) {
            var refreshed = Futures.callOnEventLoop(scheduler, this::startRefresh);
            if (remainingNanos <= 0) {
                return refreshed.thenCompose(_ -> getCopyValidAt(lookupNanos));
            }
        }
        return CompletableFuture.completedFuture(current);
    }

    private CompletableFuture<Copy> startRefresh() {
        if (refresh.isDone()) {
            long expiryNanos = scheduler.getNanoTime() + MAX_STALENESS.toNanos();
            refresh = coordinator
                    .call(new ReadUsers(copy.version()), READ_TIMEOUT)
                    .thenApply(response -> applyResponse(response, expiryNanos));
        }
        return refresh;
    }

    private Copy applyResponse(ReadUsers.Response response, long expiryNanos) {
        List<UserAccount> changed = response.accounts();
        Map<String, UserAccount> accounts =
                changed == null ? copy.accounts() : Maps.uniqueIndex(changed, UserAccount::name);
        copy = new Copy(response.version(), accounts, expiryNanos);
        return copy;
    }
}
