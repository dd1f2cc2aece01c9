package io.cinder.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.user.UserAccount;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    /// An unknown user is checked against this, so that the time of the answer does not reveal which names exist.
    private static final String UNKNOWN_USER_HASH =
            PasswordHash.createUnmatchable().toString();

    /// @param isWrongGuess false for a right password, and for a wrong one that a misconfigured client repeats
    private record Check(boolean isWrongGuess, Supplier<CompletableFuture<Boolean>> result) {
        static Check of(boolean matches) {
            return new Check(!matches, () -> CompletableFuture.completedFuture(matches));
        }
    }

    private final UserAccount root;
    private final String clusterSecret;
    private final AccountDirectory directory;
    private final LoginLimiter limiter;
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

    public Authenticator(
            PasswordHash rootPasswordHash, String clusterSecret, AccountDirectory directory, LoginLimiter limiter) {
        this.root = UserAccount.createRoot(rootPasswordHash.toString());
        this.clusterSecret = clusterSecret;
        this.directory = directory;
        this.limiter = limiter;
    }

    /// @param clientAddress the host and port of the client
    public CompletableFuture<UserAccount> authenticatePassword(String userName, String password, String clientAddress) {
        return authenticateClient(userName, clientAddress, account -> preparePasswordCheck(account, password));
    }

    /// Checks a password that its connection has already logged in with. That is no guess, so the guesses of other
    /// clients on the same host do not limit it.
    public CompletableFuture<UserAccount> reauthenticatePassword(String userName, String password) {
        return getAccount(userName)
                .thenCompose(account -> preparePasswordCheck(account, password)
                        .result()
                        .get()
                        .thenApply(matches -> {
                            if (!matches) {
                                throw createFailure(userName);
                            }
                            return account;
                        }));
    }

    public CompletableFuture<UserAccount> authenticateMysqlResponse(
            String userName, byte[] challenge, byte[] response, String clientAddress) {
        return authenticateClient(
                userName,
                clientAddress,
                account -> Check.of(PasswordHash.parse(account.passwordHash())
                        .matchesMysqlResponse(challenge, response, clusterSecret)));
    }

    /// Returns the stored form of `password`. It is slow, and runs on the calling thread.
    public String hashPassword(String password) {
        return PasswordHash.create(password, clusterSecret).toString();
    }

    /// Returns the current state of an account, or fails with `AUTHENTICATION_FAILED` if there is none.
    public CompletableFuture<UserAccount> getAccount(String userName) {
        return findAccount(userName).thenApply(account -> account.orElseThrow(() -> createFailure(userName)));
    }

    /// Returns the current state of an account that has logged in. Returns null if that needs a wait, or if the account
    /// has been dropped or has another password.
    public @Nullable UserAccount findUnchangedAccount(UserAccount login) {
        CompletableFuture<Optional<UserAccount>> lookup = findAccount(login.name());
        UserAccount current =
                lookup.state() == Future.State.SUCCESS ? lookup.resultNow().orElse(null) : null;
        return current != null && current.passwordHash().equals(login.passwordHash()) ? current : null;
    }

    public CompletableFuture<Optional<UserAccount>> findAccount(String userName) {
        return userName.equals(root.name())
                ? CompletableFuture.completedFuture(Optional.of(root))
                : directory.findAccount(userName);
    }

    private CompletableFuture<UserAccount> authenticateClient(
            String userName, String clientAddress, Function<UserAccount, Check> checkFactory) {
        return findAccount(userName).thenCompose(account -> {
            var client = new LoginLimiter.Client(
                    account.isPresent()
                            ? userName
                            : cacheKeyFunction.hashString(userName, UTF_8).toString(),
                    HostAndPort.fromString(clientAddress).getHost(),
                    account.isPresent());
            Check check = checkFactory.apply(
                    account.orElseGet(() -> new UserAccount(userName, UNKNOWN_USER_HASH, List.of())));
            Duration delay = limiter.admitLogin(client, check.isWrongGuess());
            Executor executor = delay.isZero()
                    ? Runnable::run
                    : CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS);
            return check.result()
                    .get()
                    .thenApplyAsync(
                            matches -> {
                                if (!matches) {
                                    limiter.reportFailure(client);
                                    throw createFailure(userName);
                                }
                                return account.orElseThrow();
                            },
                            executor);
        });
    }

    private Check preparePasswordCheck(UserAccount account, String password) {
        // The key covers the stored hash, so a password change invalidates the entry.
        HashCode key =
                cacheKeyFunction.hashString(account.name() + ":" + account.passwordHash() + ":" + password, UTF_8);
        if (verifiedCredentials.contains(key)) {
            return Check.of(true);
        }
        PasswordHash hash = PasswordHash.parse(account.passwordHash());
        if (hash.matchesVerifier(password, clusterSecret)) {
            verifiedCredentials.add(key);
            return Check.of(true);
        }
        Supplier<Boolean> check = () -> {
            boolean matches = hash.matchesPassword(password);
            if (matches) {
                verifiedCredentials.add(key);
            }
            return matches;
        };
        return new Check(!recentChecks.containsKey(key), () -> submitSlowCheck(key, check));
    }

    private CompletableFuture<Boolean> submitSlowCheck(HashCode key, Supplier<Boolean> check) {
        try {
            return recentChecks.computeIfAbsent(key, _ -> CompletableFuture.supplyAsync(check, hashExecutor));
        } catch (RejectedExecutionException _) {
            throw new CinderException(
                    ErrorCode.OVERLOADED, "More than %d password checks are queued".formatted(MAX_QUEUED_CHECKS));
        }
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
