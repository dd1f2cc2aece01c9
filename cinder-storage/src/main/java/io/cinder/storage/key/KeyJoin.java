package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Marks the superseded rows in one range of keys of a [JoinPlan]. It blocks; one thread at a time.
///
/// It merges the keys of the driving segments, and looks each up in the other segments.
final class KeyJoin {
    /// A few milliseconds, unless the pages are on disk.
    private static final int KEYS_PER_STEP = 4_096;

    private final JoinPlan plan;
    private final @Nullable EncodedKey startKey;
    private final @Nullable EncodedKey endKey;

    private final Queue<Driver> drivers = new PriorityQueue<>();
    private final List<Probed> probed = new ArrayList<>();

    /// Those of `probed` whose vectors are below the target version.
    private final List<Probed> outdated = new ArrayList<>();

    private final KeyGroup group = new KeyGroup();
    private final EncodedKey key = new EncodedKey();
    private boolean isStarted;

    /// @param key that of the cursor's row
    private record Driver(JoinPlan.Input input, KeyCursor cursor, EncodedKey key) implements Comparable<Driver> {
        @Override
        public int compareTo(Driver other) {
            return key.compareTo(other.key);
        }
    }

    private record Probed(SupersededRows vector, KeyLookup lookup) {}

    /// @param startKey null for the first range
    /// @param endKey exclusive; null for the last range
    KeyJoin(JoinPlan plan, @Nullable EncodedKey startKey, @Nullable EncodedKey endKey) {
        this.plan = plan;
        this.startKey = startKey;
        this.endKey = endKey;
    }

    /// Does a bounded amount of work, and returns whether it has finished.
    boolean runStep() {
        if (!isStarted) {
            openCursors();
            isStarted = true;
        }
        for (int count = 0; count < KEYS_PER_STEP && !drivers.isEmpty(); count++) {
            resolveNextKey();
        }
        plan.updateMemory();
        return drivers.isEmpty();
    }

    private void openCursors() {
        for (JoinPlan.Input input : plan.getDrivers()) {
            KeyCursor cursor = input.openCursor();
            if (cursor.seekKey(startKey == null ? new EncodedKey() : startKey)) {
                queueDriver(new Driver(input, cursor, new EncodedKey()));
            }
        }
        for (JoinPlan.Input input : plan.getProbed()) {
            probed.add(new Probed(input.vector(), new KeyLookup(input.openCursor())));
            if (input.checkedVersion() < plan.getTargetVersion()) {
                outdated.add(probed.getLast());
            }
        }
    }

    private void queueDriver(Driver driver) {
        driver.cursor().copyKey(driver.key());
        if (endKey == null || driver.key().compareTo(endKey) < 0) {
            drivers.add(driver);
        }
    }

    private void resolveNextKey() {
        key.copyFrom(drivers.element().key());
        boolean hasUncheckedRows = false;
        do {
            Driver driver = drivers.remove();
            hasUncheckedRows |= driver.input().hasUncheckedRows();
            if (group.addRows(driver.cursor(), driver.input().vector(), key)) {
                queueDriver(driver);
            }
        } while (!drivers.isEmpty() && drivers.element().key().compareTo(key) == 0);
        group.takeHasUnmarkedRow();
        List<Probed> segments = hasUncheckedRows ? probed : outdated;
        for (int index = 0; index < segments.size(); index++) {
            Probed segment = segments.get(index);
            if (segment.lookup().findKey(key)) {
                group.addRows(segment.lookup().getCursor(), segment.vector(), key);
                if (group.takeHasUnmarkedRow() && plan.stopsAtUnmarkedRow()) {
                    break;
                }
            }
        }
        group.markSupersededRows();
    }
}
