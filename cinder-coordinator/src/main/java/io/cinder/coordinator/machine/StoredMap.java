package io.cinder.coordinator.machine;

import com.google.common.primitives.Longs;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.codec.RecordCodec;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// The stored records of one [RecordType], ordered by key. Confined to the event loop.
///
/// A lookup sees the writes of the entry that is being applied. A scan sees only those of earlier entries.
public final class StoredMap<V> {
    private final StateStore store;
    private final RecordType recordType;
    private final RecordCodec<V> codec;

    StoredMap(StateStore store, RecordType recordType, RecordCodec<V> codec) {
        this.store = store;
        this.recordType = recordType;
        this.codec = codec;
    }

    public Optional<V> findValue(long key) {
        return findValue(Longs.toByteArray(key));
    }

    public Optional<V> findValue(byte[] key) {
        byte[] value = store.readValue(recordType.getKeyspace(), addPrefix(key));
        return value == null ? Optional.empty() : Optional.of(codec.decode(value));
    }

    /// See [KeyValueStore#prefetchValue].
    public void prefetchValue(byte[] key) {
        store.getKeyValueStore().prefetchValue(recordType.getKeyspace(), addPrefix(key));
    }

    public void putValue(long key, V value) {
        putValue(Longs.toByteArray(key), value);
    }

    public void putValue(byte[] key, V value) {
        store.writeValue(recordType.getKeyspace(), addPrefix(key), codec.encode(value));
    }

    /// Like [#putValue], for a record that many commands of one entry replace. It is encoded at the end of the entry.
    public void putValueLazily(byte[] key, V value) {
        store.writeValueLazily(
                recordType.getKeyspace(), addPrefix(key), () -> codec.encode(value), /* isNewKey= */ false);
    }

    /// Stores an immutable `value` under a key that no record has had. If the same entry deletes it, nothing is encoded
    /// or written.
    public void insertValue(long key, V value) {
        store.writeValueLazily(
                recordType.getKeyspace(),
                addPrefix(Longs.toByteArray(key)),
                () -> codec.encode(value),
                /* isNewKey= */ true);
    }

    public void deleteValue(long key) {
        deleteValue(Longs.toByteArray(key));
    }

    public void deleteValue(byte[] key) {
        store.writeValue(recordType.getKeyspace(), addPrefix(key), null);
    }

    public void forEachValue(Consumer<V> visitor) {
        scanEntries(new byte[0], (_, value) -> {
            visitor.accept(value);
            return true;
        });
    }

    /// Visits the values from `fromKey` up to but excluding `toKey`, until `visitor` returns false.
    public void scanValues(long fromKey, long toKey, Predicate<V> visitor) {
        if (fromKey < toKey) {
            store.scanRange(
                    recordType.getKeyspace(),
                    addPrefix(Longs.toByteArray(fromKey)),
                    addPrefix(Longs.toByteArray(toKey)),
                    (_, value) -> visitor.test(codec.decode(value)));
        }
    }

    /// Visits the entries from `fromKey` on, until `visitor` returns false.
    public void scanEntries(byte[] fromKey, BiPredicate<byte[], V> visitor) {
        store.scanRange(recordType.getKeyspace(), addPrefix(fromKey), getEndKey(), decodeEntries(visitor));
    }

    /// Returns a task for a worker that is like [#scanEntries], but may miss later writes.
    public Runnable createScanTask(byte[] fromKey, BiPredicate<byte[], V> visitor) {
        return store.getKeyValueStore()
                .createScanTask(recordType.getKeyspace(), addPrefix(fromKey), getEndKey(), decodeEntries(visitor));
    }

    private byte[] getEndKey() {
        return new byte[] {(byte) (recordType.getPrefix() + 1)};
    }

    private KeyValueStore.EntryVisitor decodeEntries(BiPredicate<byte[], V> visitor) {
        return (key, value) -> visitor.test(Arrays.copyOfRange(key, 1, key.length), codec.decode(value));
    }

    private byte[] addPrefix(byte[] key) {
        byte[] prefixedKey = new byte[key.length + 1];
        prefixedKey[0] = recordType.getPrefix();
        System.arraycopy(key, 0, prefixedKey, 1, key.length);
        return prefixedKey;
    }
}
