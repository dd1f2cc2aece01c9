package io.cinder.coordinator.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// The results of recent lookups in one keyspace, most of which other threads make in advance. It belongs to the event
/// loop.
///
/// Only a key without a buffered change may be looked up, and a change removes its key, so a result is always current.
final class ReadCache {
    /// Three seconds of pushes at the highest rate, in 8 MB. A push stays only until it writes its label.
    private static final int MAX_KEY_COUNT = 60_000;

    /// Waking an idle thread costs more than a few lookups in memory, which are left to the event loop.
    private static final int MIN_KEYS_PER_TASK = 6;

    /// Lookups on disk need many threads at once.
    private static final int KEYS_PER_TASK = 32;

    /// Any thread may call it.
    @FunctionalInterface
    interface ValueReader {
        byte @Nullable [] readValue(byte[] key) throws RocksDBException;
    }

    private static final class Lookup {
        final byte[] key;
        byte @Nullable [] value;

        /// Publishes `value`.
        volatile boolean isDone;

        Lookup(byte[] key) {
            this.key = key;
        }
    }

    private final Executor readerThreads;
    private final ValueReader reader;
    private final SequencedMap<StoreKey, Lookup> lookups = new LinkedHashMap<>();
    private List<Lookup> unstartedLookups = new ArrayList<>();

    ReadCache(Executor readerThreads, ValueReader reader) {
        this.readerThreads = readerThreads;
        this.reader = reader;
    }

    boolean containsKey(StoreKey key) {
        return lookups.containsKey(key);
    }

    /// Reads on this thread unless the result is there. It keeps only an absent one, which a push needs three times.
    byte @Nullable [] getValue(StoreKey key) throws RocksDBException {
        Lookup lookup = lookups.get(key);
        if (lookup == null) {
            lookup = addLookup(key);
        }
        completeLookup(lookup);
        byte[] value = lookup.value;
        if (value != null) {
            lookups.remove(key);
        }
        return value;
    }

    void prefetchValue(StoreKey key) {
        unstartedLookups.add(addLookup(key));
        if (unstartedLookups.size() == KEYS_PER_TASK) {
            startPrefetches();
        }
    }

    void startPrefetches() {
        List<Lookup> started = unstartedLookups;
        unstartedLookups = new ArrayList<>();
        if (started.size() >= MIN_KEYS_PER_TASK) {
            readerThreads.execute(() -> completeLookups(started));
        }
    }

    void removeKey(StoreKey key) {
        if (!lookups.isEmpty()) {
            lookups.remove(key);
        }
    }

    private Lookup addLookup(StoreKey key) {
        if (lookups.size() == MAX_KEY_COUNT) {
            lookups.pollFirstEntry();
        }
        var lookup = new Lookup(key.getBytes());
        lookups.put(key, lookup);
        return lookup;
    }

    private void completeLookups(List<Lookup> started) {
        try {
            for (Lookup lookup : started) {
                completeLookup(lookup);
            }
        } catch (RocksDBException _) {
            // The event loop repeats the lookup, and reports its failure.
        }
    }

    /// Two threads may both read. Their results differ only once the key has changed, and so has left the cache.
    private void completeLookup(Lookup lookup) throws RocksDBException {
        if (!lookup.isDone) {
            lookup.value = reader.readValue(lookup.key);
            lookup.isDone = true;
        }
    }
}
