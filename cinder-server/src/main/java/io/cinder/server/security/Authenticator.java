package io.cinder.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.user.UserAccount;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/// Checks credentials without blocking the caller. Thread-safe.
///
/// A password that matches the MySQL verifier is accepted at once, so that a restart does not delay every client by
/// the slow hash. Others get the slow hash, once each and on one dedicated thread, so they can use at most one core.
public final class Authenticator implements AutoCloseable {
    /// One entry per account; about 15 MB when full.
    private static final int MAX_VERIFIED_CREDENTIALS = 100_000;
    /// Remembers the passwords of misconfigured clients, which retry forever.
    private static final int MAX_RECENT_CHECKS = 10_000;
    /// Bounds the wait for a first login to several seconds.
    private static final int MAX_QUEUED_CHECKS = 64;

    private final UserAccount root;
    private final String clusterSecret;
    private final AccountDirectory directory;
    private final HashFunction cacheKeyFunction = Hashing.hmacSha256(new SecureRandom().generateSeed(32));
    /// Separate from `recentChecks`, so that failed attempts cannot evict verified credentials.
    private final Set<HashCode> verifiedCredentials = Collections.newSetFromMap(createCache(MAX_VERIFIED_CREDENTIALS));

    private final ConcurrentMap<HashCode, CompletableFuture<Boolean>> recentChecks = createCache(MAX_RECENT_CHECKS);
    private final ExecutorService hashExecutor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_CHECKS),
            Thread.ofPlatform().name("password-hash").daemon().factory());

    public Authenticator(PasswordHash rootPasswordHash, String clusterSecret, AccountDirectory directory) {
        this.root = UserAccount.createRoot(rootPasswordHash.toString());
        this.clusterSecret = clusterSecret;
        this.directory = directory;
    }

    public CompletableFuture<UserAccount> authenticatePassword(String userName, String password) {
        return getAccount(userName)
                .thenCompose(account ->
                        checkPassword(account, password).thenApply(matches -> requireMatch(account, matches)));
    }

    public CompletableFuture<UserAccount> authenticateMysqlResponse(
            String userName, byte[] challenge, byte[] response) {
        return getAccount(userName)
                .thenApply(account -> requireMatch(
                        account,
                        PasswordHash.parse(account.passwordHash())
                                .matchesMysqlResponse(challenge, response, clusterSecret)));
    }

    /// Returns the stored form of `password`. It is slow, and runs on the calling thread.
    public String hashPassword(String password) {
        return PasswordHash.create(password, clusterSecret).toString();
    }

    /// Returns the current state of an account, or fails with `AUTHENTICATION_FAILED` if there is none.
    public CompletableFuture<UserAccount> getAccount(String userName) {
        if (userName.equals(root.name())) {
            return CompletableFuture.completedFuture(root);
        }
        return directory.findAccount(userName).thenApply(account -> account.orElseThrow(() -> createFailure(userName)));
    }

    private CompletableFuture<Boolean> checkPassword(UserAccount account, String password) {
        // The key covers the stored hash, so a password change invalidates the entry.
        HashCode key = cacheKeyFunction.hashString(account.passwordHash() + ":" + password, UTF_8);
        if (verifiedCredentials.contains(key)) {
            return CompletableFuture.completedFuture(true);
        }
        PasswordHash hash = PasswordHash.parse(account.passwordHash());
        if (hash.matchesVerifier(password, clusterSecret)) {
            verifiedCredentials.add(key);
            return CompletableFuture.completedFuture(true);
        }
        Supplier<Boolean> check = () -> {
            boolean matches = hash.matchesPassword(password);
            if (matches) {
                verifiedCredentials.add(key);
            }
            return matches;
        };
        try {
            return recentChecks.computeIfAbsent(key, _ -> CompletableFuture.supplyAsync(check, hashExecutor));
        } catch (RejectedExecutionException _) {
            throw new CinderException(
                    ErrorCode.OVERLOADED, "More than %d password checks are queued".formatted(MAX_QUEUED_CHECKS));
        }
    }

    private static UserAccount requireMatch(UserAccount account, boolean matches) {
        if (!matches) {
            throw createFailure(account.name());
        }
        return account;
    }

    private static CinderException createFailure(String userName) {
        return new CinderException(
                ErrorCode.AUTHENTICATION_FAILED,
                "Access denied for user '%s': unknown user or wrong password".formatted(userName));
    }

    private static <V> ConcurrentMap<HashCode, V> createCache(int maxEntryCount) {
        return CacheBuilder.newBuilder()
                .maximumSize(maxEntryCount)
                .<HashCode, V>build()
                .asMap();
    }

    @Override
    public void close() {
        hashExecutor.shutdownNow();
    }
}
