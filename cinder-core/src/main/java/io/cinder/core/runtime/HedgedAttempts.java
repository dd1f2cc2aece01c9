package io.cinder.core.runtime;

import io.cinder.core.error.CinderException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The concurrent attempts at one result, and the timer that adds another while they are late. It belongs to the event
/// loop.
///
/// The caller chooses the targets and the winner. An attempt that it has discarded never reaches its callbacks.
///
/// @param <K> identifies an attempt, such as by its target
public final class HedgedAttempts<K> {
    private final Scheduler scheduler;

    /// The token tells an attempt from a discarded one with the same key.
    private final Map<K, Object> tokensByKey = new LinkedHashMap<>();

    private Cancellable hedgeTimer = () -> {};

    public HedgedAttempts(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Runs `sendRequest`, unless an attempt with `key` is pending. The attempt ends before either callback runs.
    public <T extends @Nullable Object> void startAttempt(
            K key,
            Supplier<CompletableFuture<T>> sendRequest,
            Consumer<T> onSuccess,
            Consumer<CinderException> onFailure) {
        var token = new Object();
        if (tokensByKey.putIfAbsent(key, token) != null) {
            return;
        }
        Futures.addCallback(
                sendRequest.get(),
                scheduler,
                result -> {
                    if (tokensByKey.remove(key, token)) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    if (tokensByKey.remove(key, token)) {
                        onFailure.accept(failure);
                    }
                });
    }

    /// Returns a view of the unanswered attempts, oldest first.
    public Set<K> getPendingKeys() {
        return Collections.unmodifiableSet(tokensByKey.keySet());
    }

    /// Runs `startHedge` after `delay`, instead of any hedge that was scheduled before.
    public void scheduleHedge(Duration delay, Runnable startHedge) {
        hedgeTimer.cancel();
        hedgeTimer = scheduler.schedule(delay, startHedge);
    }

    public void discardAttempt(K key) {
        tokensByKey.remove(key);
    }

    /// Discards the pending attempts and the scheduled hedge.
    public void discardAll() {
        hedgeTimer.cancel();
        tokensByKey.clear();
    }
}
