package io.cinder.coordinator.label;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/// The keys of the labels that have changed last, in the databases that standbys may follow. On disk only, and confined
/// to the event loop.
///
/// It is a ring, so no standby can make it grow. One that it has left behind reads all labels again.
public final class LabelLog {
    /// About 150 MB, and 17 hours of 4,000 loads a minute. It decides what is stored, so it never changes.
    private static final long ENTRY_COUNT = 1 << 22;

    private record Entry(DatabaseId databaseId, byte[] key) {}

    private final StoredMap<Entry> entries;
    private final StoredCounter lastNumber;
    private final Set<DatabaseId> databaseIds = new HashSet<>();

    LabelLog(StateStore store) {
        entries = store.openMap(RecordType.LABEL_CHANGE, Entry.class);
        lastNumber = store.openCounter("labelChangeNumber");
    }

    /// The caller stores this, and repeats it when the state is loaded.
    public void setLogged(DatabaseId databaseId, boolean isLogged) {
        if (isLogged) {
            databaseIds.add(databaseId);
        } else {
            databaseIds.remove(databaseId);
        }
    }

    public long getLastNumber() {
        return lastNumber.getValue();
    }

    public boolean hasEntriesAfter(long number) {
        return getLastNumber() - number <= ENTRY_COUNT;
    }

    /// Returns the database's keys in the entries after `afterNumber` and up to `throughNumber`.
    public List<byte[]> readKeys(DatabaseId databaseId, long afterNumber, long throughNumber) {
        if (!hasEntriesAfter(afterNumber)) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The source's label log has overtaken the round");
        }
        return LongStream.rangeClosed(afterNumber + 1, throughNumber)
                .mapToObj(number -> entries.findValue(number % ENTRY_COUNT).orElseThrow())
                .filter(entry -> entry.databaseId().equals(databaseId))
                .map(Entry::key)
                .toList();
    }

    void recordChange(DatabaseId databaseId, byte[] key) {
        if (databaseIds.contains(databaseId)) {
            entries.putValue(lastNumber.incrementAndGet() % ENTRY_COUNT, new Entry(databaseId, key));
        }
    }
}
