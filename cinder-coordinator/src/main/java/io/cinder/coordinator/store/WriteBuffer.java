package io.cinder.coordinator.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.coordinator.store.KeyValueStore.Mutation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// The newest changes to one keyspace, until another thread has inserted them into the database. It belongs to the
/// event loop.
///
/// RocksDB inserts many sorted keys for much less each, and a key that every entry overwrites only once.
final class WriteBuffer {
    /// Inserting this many keys takes about a millisecond.
    private static final int BATCH_KEY_COUNT = 512;

    /// Beyond this, the event loop waits for the database.
    private static final int MAX_QUEUED_BATCH_COUNT = 16;

    @FunctionalInterface
    interface BatchWriter {
        void writeBatch(List<Mutation> sortedMutations) throws RocksDBException;
    }

    private record Batch(Map<StoreKey, Mutation> mutations, Future<?> insertion) {}

    private final ExecutorService writerThread;
    private final BatchWriter writer;
    private final Deque<Batch> queuedBatches = new ArrayDeque<>();
    private Map<StoreKey, Mutation> mutations = HashMap.newHashMap(BATCH_KEY_COUNT);

    /// @param writerThread runs its tasks in order
    WriteBuffer(ExecutorService writerThread, BatchWriter writer) {
        this.writerThread = writerThread;
        this.writer = writer;
    }

    /// Returns null if the database has the newest value of `key`.
    @Nullable
    Mutation findMutation(StoreKey key) {
        Mutation mutation = mutations.get(key);
        for (Iterator<Batch> batches = queuedBatches.descendingIterator(); mutation == null && batches.hasNext(); ) {
            mutation = batches.next().mutations().get(key);
        }
        return mutation;
    }

    /// Returns the newest changes from `fromKey` up to but excluding `toKey`, in key order.
    List<Mutation> copyRange(byte[] fromKey, byte[] toKey) {
        Map<StoreKey, Mutation> range = new TreeMap<>();
        BiConsumer<StoreKey, Mutation> collector = (key, mutation) -> {
            if (Arrays.compareUnsigned(mutation.key(), fromKey) >= 0
                    && Arrays.compareUnsigned(mutation.key(), toKey) < 0) {
                range.put(key, mutation);
            }
        };
        queuedBatches.forEach(batch -> batch.mutations().forEach(collector));
        mutations.forEach(collector);
        return List.copyOf(range.values());
    }

    /// May throw the failure of an earlier insertion.
    void addMutation(StoreKey key, Mutation mutation) throws ExecutionException {
        mutations.put(key, mutation);
        if (mutations.size() >= BATCH_KEY_COUNT) {
            while (queuedBatches.size() >= MAX_QUEUED_BATCH_COUNT
                    || (!queuedBatches.isEmpty()
                            && queuedBatches.element().insertion().isDone())) {
                waitForOldestBatch();
            }
            Map<StoreKey, Mutation> full = mutations;
            queuedBatches.add(new Batch(full, writerThread.submit(() -> {
                insertMutations(full);
                return full.size();
            })));
            mutations = HashMap.newHashMap(BATCH_KEY_COUNT);
        }
    }

    /// Returns once the database has all changes.
    void drainChanges() throws ExecutionException, RocksDBException {
        while (!queuedBatches.isEmpty()) {
            waitForOldestBatch();
        }
        if (!mutations.isEmpty()) {
            insertMutations(mutations);
            mutations.clear();
        }
    }

    /// Returns once the other thread no longer uses the database for this buffer.
    void discardChanges() {
        mutations.clear();
        while (!queuedBatches.isEmpty()) {
            try {
                waitForOldestBatch();
            } catch (ExecutionException _) {
                queuedBatches.remove();
            }
        }
    }

    /// A batch that has failed stays, so that lookups remain right.
    private void waitForOldestBatch() throws ExecutionException {
        Uninterruptibles.getUninterruptibly(queuedBatches.element().insertion());
        queuedBatches.remove();
    }

    private void insertMutations(Map<StoreKey, Mutation> batch) throws RocksDBException {
        writer.writeBatch(batch.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList());
    }
}
