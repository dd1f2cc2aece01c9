package io.cinder.coordinator.machine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.coordinator.store.StoreKey;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The state machine's view of the store. Confined to the event loop.
///
/// It collects the writes of one log entry, and stores them in one batch with the entry's index, so the store always
/// holds the state after a whole entry.
public final class StateStore {

    private static final long HEADER_KEY = 0;

    /// Leaves room for 200 years of 40,000 loads a second in each epoch.
    public static final int EPOCH_ID_BITS = 48;

    private record Header(ClusterIdentity cluster, int featureLevel, EntryStamp stamp) {}

    /// @param value supplies the encoded value, or null for a deletion
    /// @param isInsertion whether the store lacks the key, so that a deletion cancels this write
    private record PendingWrite(
            KeyValueStore.Keyspace keyspace, Supplier<byte @Nullable []> value, boolean isInsertion) {}

    private final KeyValueStore store;
    private final StoredMap<Header> headers;

    private Map<StoreKey, PendingWrite> pendingWrites = new LinkedHashMap<>();

    private final Queue<Runnable> entryEndActions = new ArrayDeque<>();
    private @Nullable Header header;
    private boolean applying;
    private long writeCount;

    StateStore(KeyValueStore store) {
        this.store = store;
        this.headers = openMap(RecordType.HEADER, Header.class);
        this.header = headers.findValue(HEADER_KEY).orElse(null);
        checkFeatureLevel(getFeatureLevel());
    }

    public <V> StoredMap<V> openMap(RecordType recordType, Class<V> valueType) {
        return new StoredMap<>(this, recordType, RecordCodec.of(valueType));
    }

    /// Opens the counter called `name`, which is its stored key.
    public StoredCounter openCounter(String name) {
        return new StoredCounter(this, name);
    }

    /// Returns the stamp of the entry that is being applied or, between entries, of the last one.
    public EntryStamp getStamp() {
        return header == null ? new EntryStamp(0, 0, 0, 0) : header.stamp();
    }

    public long getLogIndex() {
        return getStamp().logIndex();
    }

    /// Returns the log index for a record component that coordinators before feature level 3 do not store.
    public long getLogIndexFromLevel3() {
        return getFeatureLevel() >= FeatureLevel.LEVEL_3 ? getLogIndex() : 0;
    }

    public long getLogTimeMillis() {
        return getStamp().logTimeMillis();
    }

    /// Returns the cluster's identity, which the first entry creates.
    public Optional<ClusterIdentity> findClusterIdentity() {
        return Optional.ofNullable(header).map(Header::cluster);
    }

    public int getEpoch() {
        return header == null ? 0 : header.cluster().epoch();
    }

    /// Returns a number above every ID of earlier epochs.
    public long getEpochBaseId() {
        return (long) getEpoch() << EPOCH_ID_BITS;
    }

    /// Starts the next cluster epoch with the entry that is being applied.
    public void incrementEpoch() {
        Header current = requireNonNull(header);
        header = new Header(
                new ClusterIdentity(current.cluster().clusterId(), getEpoch() + 1),
                current.featureLevel(),
                current.stamp());
    }

    /// Returns the [FeatureLevel] under which commands are applied. Logs are replayed, and members of different
    /// releases must reach the same state, so a handler changes its effect only from the level that introduced the
    /// change.
    public int getFeatureLevel() {
        return header == null ? FeatureLevel.SUPPORTED : header.featureLevel();
    }

    /// Sets the level for the commands after the one that is being applied.
    public void setFeatureLevel(int featureLevel) {
        Header current = requireNonNull(header);
        header = new Header(current.cluster(), featureLevel, current.stamp());
    }

    /// Runs `action` after the last command of the current entry, when the state is the snapshot of its log index.
    public void runAtEntryEnd(Runnable action) {
        entryEndActions.add(action);
    }

    long getWriteCount() {
        return writeCount;
    }

    void beginEntry(long logIndex, CommandBatch batch) {
        checkState(logIndex > getLogIndex(), "logIndex=%s does not exceed appliedIndex=%s", logIndex, getLogIndex());
        checkFeatureLevel(batch.featureLevel());

        var stamp = new EntryStamp(
                logIndex,
                batch.epochMillis(),
                Math.max(batch.logTimeMillis(), getLogTimeMillis()),
                batch.leaderStartIndex());
        header = header == null
                ? new Header(
                        new ClusterIdentity(requireNonNull(batch.proposedClusterId()), 0), batch.featureLevel(), stamp)
                : new Header(header.cluster(), header.featureLevel(), stamp);
        applying = true;
    }

    void finishEntry() {
        while (!entryEndActions.isEmpty()) {
            entryEndActions.remove().run();
        }
        headers.putValue(HEADER_KEY, requireNonNull(header));
        var mutations = new ArrayList<KeyValueStore.Mutation>(pendingWrites.size());
        pendingWrites.forEach((key, write) -> mutations.add(new KeyValueStore.Mutation(
                write.keyspace(), key.getBytes(), write.value().get())));
        store.writeBatch(mutations);
        pendingWrites = LinkedHashMap.newLinkedHashMap(mutations.size());
        applying = false;
    }

    byte @Nullable [] readValue(KeyValueStore.Keyspace keyspace, byte[] key) {
        PendingWrite pending = pendingWrites.get(new StoreKey(key));
        return pending == null ? store.getValue(keyspace, key) : pending.value().get();
    }

    KeyValueStore getKeyValueStore() {
        return store;
    }

    public void startPrefetches() {
        store.startPrefetches();
    }

    void writeValue(KeyValueStore.Keyspace keyspace, byte[] key, byte @Nullable [] value) {
        var storeKey = new StoreKey(key);
        PendingWrite replaced = addWrite(storeKey, new PendingWrite(keyspace, () -> value, /* isInsertion= */ false));
        if (value == null && replaced != null && replaced.isInsertion()) {
            pendingWrites.remove(storeKey);
        }
    }

    /// Calls `encoder` at the end of the entry, unless a later write replaces this one.
    ///
    /// @param isNewKey whether no record has had this key
    void writeValueLazily(
            KeyValueStore.Keyspace keyspace, byte[] key, Supplier<byte @Nullable []> encoder, boolean isNewKey) {
        addWrite(new StoreKey(key), new PendingWrite(keyspace, encoder, isNewKey));
    }

    private @Nullable PendingWrite addWrite(StoreKey key, PendingWrite write) {
        checkState(applying, "Replicated state was changed outside a log entry");
        writeCount++;
        return pendingWrites.put(key, write);
    }

    void scanRange(KeyValueStore.Keyspace keyspace, byte[] fromKey, byte[] toKey, KeyValueStore.EntryVisitor visitor) {
        store.scanRange(keyspace, fromKey, toKey, visitor);
    }

    static void checkFeatureLevel(int featureLevel) {
        if (featureLevel > FeatureLevel.SUPPORTED) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "The cluster has featureLevel=%d, but this release supports at most %d; upgrade this coordinator"
                            .formatted(featureLevel, FeatureLevel.SUPPORTED));
        }
    }
}
