package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.pipeline.InputPart.Fragment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Passes bytes from a producer on any thread to a pipeline on the event loop, without copying them. Thread-safe.
///
/// The event loop is woken once per chunk, not once per fragment. The producer starts in the paused state.
public final class InputQueue {
    /// What the producer may deliver beyond the pipeline's request.
    static final int PREFETCH_BYTES = 32 << 10;

    private final Scheduler scheduler;
    private final OptionalLong declaredBytes;
    private final Runnable onResume;
    private final Queue<Fragment> fragments = new ArrayDeque<>();
    private long queuedBytes;
    private long requestedBytes;
    private long addedBytes;
    private long takenBytes;
    private long lastAddNanos;
    private long requestNanos;
    private long completedWaitNanos;
    private @Nullable Runnable onAvailable;
    private boolean paused = true;
    private boolean ended;
    private boolean closed;
    private @Nullable CinderException failure;
    private volatile @Nullable CinderException rowError;
    private volatile @Nullable Fingerprint fingerprint;
    private volatile @Nullable SourceVersions source;

    /// @param declaredBytes the size of the input, if it is known
    /// @param onResume tells a paused producer to continue; it runs on the event loop
    public InputQueue(Scheduler scheduler, OptionalLong declaredBytes, Runnable onResume) {
        this.scheduler = scheduler;
        this.declaredBytes = declaredBytes;
        this.onResume = onResume;
    }

    /// Makes the load fail instead of parsing this input. The repeat of a committed load is only hashed, and so still
    /// gets its answer. It must precede the start of the load.
    public void setRowError(@Nullable CinderException error) {
        rowError = error;
    }

    public @Nullable CinderException getRowError() {
        return rowError;
    }

    /// States that the rows derive from the versions of these tablets, so that the push must not commit to any other.
    public void setSource(SourceVersions versions) {
        source = versions;
    }

    public Optional<SourceVersions> findSource() {
        return Optional.ofNullable(source);
    }

    /// Sets the fingerprint that releases before feature level 3 compute, which then replaces the hash of this input.
    /// It must precede the start of the load.
    public void setFingerprint(@Nullable Fingerprint identity) {
        fingerprint = identity;
    }

    public Optional<Fingerprint> findFingerprint() {
        return Optional.ofNullable(fingerprint);
    }

    /// Takes over `bytes` until it runs `onRelease`. Returns false if the producer must pause until `onResume`.
    public synchronized boolean addBytes(ByteBuffer bytes, Runnable onRelease) {
        if (closed) {
            onRelease.run();
            return false;
        }
        var fragment = new Fragment(bytes, onRelease);
        fragments.add(fragment);
        addedBytes += bytes.remaining();
        lastAddNanos = scheduler.getNanoTime();
        queuedBytes += fragment.getMemoryBytes();
        // After the last declared byte, a pause would only delay the end of the input by two thread switches.
        paused = queuedBytes >= requestedBytes + PREFETCH_BYTES && addedBytes != declaredBytes.orElse(Long.MAX_VALUE);
        notifyConsumer();
        return !paused;
    }

    /// States that the input is complete.
    public synchronized void endInput() {
        ended = true;
        notifyConsumer();
    }

    /// States that the rest of the input will never arrive.
    public synchronized void failInput(CinderException cause) {
        failure = cause;
        notifyConsumer();
    }

    public synchronized boolean isComplete() {
        return ended;
    }

    public synchronized boolean hasReceivedWithin(Duration interval) {
        return addedBytes > 0 && scheduler.getNanoTime() - lastAddNanos < interval.toNanos();
    }

    /// Returns when the latest bytes arrived, or nothing before the first.
    public synchronized OptionalLong findLastByteNanos() {
        return addedBytes > 0 ? OptionalLong.of(lastAddNanos) : OptionalLong.empty();
    }

    /// Returns how long the pipeline has waited for the producer so far.
    public synchronized long getWaitNanos() {
        return completedWaitNanos + (onAvailable == null ? 0 : scheduler.getNanoTime() - requestNanos);
    }

    public OptionalLong getDeclaredBytes() {
        return declaredBytes;
    }

    /// Returns an upper bound on the bytes that have not been taken.
    synchronized long getMaxRemainingBytes() {
        return ended ? queuedBytes : declaredBytes.orElse(Long.MAX_VALUE) - takenBytes;
    }

    /// Runs `callback` on the event loop once `sizeBytes` are queued or no more will arrive. It replaces an earlier
    /// request.
    void requestBytes(long sizeBytes, Runnable callback) {
        boolean isAvailable;
        boolean mustResume;
        synchronized (this) {
            requestedBytes = sizeBytes;
            isAvailable = isRequestSatisfied();
            setCallback(isAvailable ? null : callback);
            mustResume = paused && !isAvailable;
            paused &= isAvailable;
        }
        if (mustResume) {
            onResume.run();
        } else if (isAvailable) {
            callback.run();
        }
    }

    /// Satisfies the waiting request with the bytes that have arrived.
    synchronized void interruptRequest() {
        requestedBytes = 0;
        notifyConsumer();
    }

    /// Removes whole fragments until they have `sizeBytes`, or throws the producer's failure.
    synchronized InputPart takePart(long sizeBytes) {
        if (failure != null) {
            throw failure;
        }
        List<Fragment> taken = new ArrayList<>();
        long memoryBytes = 0;
        while (memoryBytes < sizeBytes && !fragments.isEmpty()) {
            Fragment fragment = fragments.remove();
            taken.add(fragment);
            memoryBytes += fragment.getMemoryBytes();
            takenBytes += fragment.bytes().remaining();
        }
        queuedBytes -= memoryBytes;
        requestedBytes = 0;
        return new InputPart(taken, memoryBytes, ended && fragments.isEmpty());
    }

    /// Releases the queued bytes, and any that arrive later.
    synchronized void close() {
        closed = true;
        setCallback(null);
        fragments.forEach(fragment -> fragment.onRelease().run());
        fragments.clear();
    }

    private void setCallback(@Nullable Runnable callback) {
        completedWaitNanos = getWaitNanos();
        requestNanos = scheduler.getNanoTime();
        onAvailable = callback;
    }

    private boolean isRequestSatisfied() {
        return queuedBytes >= requestedBytes || ended || failure != null;
    }

    private void notifyConsumer() {
        if (onAvailable != null && isRequestSatisfied()) {
            scheduler.execute(onAvailable);
            setCallback(null);
        }
    }
}
