package io.cinder.storage.remote;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/// Ends a step of a scan that needs bytes of remote files. The scan fetches them into its [FetchedBytes], and repeats
/// the step. So no scan thread waits for an object store.
public final class MissingBytesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient RemoteFetcher fetcher;
    final transient Set<Extent> extents = new LinkedHashSet<>();

    MissingBytesException(RemoteFetcher fetcher, Extent extent) {
        super("The bytes of a remote file are not cached", null, false, false);
        this.fetcher = fetcher;
        extents.add(extent);
    }

    /// Runs `step` for each index from `start` to the exclusive `end`, and then throws for all bytes that they missed.
    public static void runSteps(int start, int end, IntConsumer step) {
        for (int index = start; index < end; index++) {
            try {
                step.accept(index);
            } catch (MissingBytesException missing) {
                throw missing.addSteps(index + 1, end, step);
            }
        }
    }

    /// Like [#runSteps], and adds the missed bytes to this exception.
    public MissingBytesException addSteps(int start, int end, IntConsumer step) {
        for (int index = start; index < end; index++) {
            try {
                step.accept(index);
            } catch (MissingBytesException missing) {
                extents.addAll(missing.extents);
            }
        }
        return this;
    }

    public long getSizeBytes() {
        return extents.stream().mapToLong(Extent::length).sum();
    }
}
