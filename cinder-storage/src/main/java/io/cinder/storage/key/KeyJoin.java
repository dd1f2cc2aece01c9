package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/// Raises the delete vectors of a tablet to one checked version. It blocks; one thread at a time.
///
/// The *driving* segments are those with rows that some vector has not seen. It merges their keys, and looks each up
/// in the other segments.
final class KeyJoin {
    private final long targetVersion;
    private final List<Input> inputs = new ArrayList<>();
    private final Queue<Input> drivers = new PriorityQueue<>(Comparator.comparing(input -> input.key));

    /// Newest first.
    private final List<Input> probed = new ArrayList<>();

    /// Those of `probed` whose vectors are below the target version.
    private final List<Input> outdated = new ArrayList<>();

    /// If all vectors start at one version, a key has one unmarked row in the probed segments, which outranks the
    /// others.
    private final boolean stopsAtUnmarkedRow;

    private final KeyGroup group = new KeyGroup();
    private final EncodedKey key = new EncodedKey();

    record Segment(KeyView.Source source, SupersededRows vector) {}

    private static final class Input {
        final KeyCursor cursor;
        final SupersededRows vector;
        final long checkedVersion;
        final long maxVersion;
        final EncodedKey key = new EncodedKey();

        Input(Segment segment, VersionSet versions) {
            cursor = new KeyCursor(segment.source().segment(), versions);
            vector = segment.vector();
            checkedVersion = vector.getCheckedVersion();
            maxVersion = versions.getMaxVersion();
        }

        /// Returns whether it has rows that were not compared with the earlier ones.
        boolean hasUncheckedRows() {
            return maxVersion > checkedVersion;
        }
    }

    /// @param segments no vector is checked beyond `targetVersion`
    KeyJoin(List<Segment> segments, long targetVersion) {
        this.targetVersion = targetVersion;
        for (Segment segment : segments) {
            VersionSet versions = segment.source().versions();
            if (versions.getMinVersion() > targetVersion) {
                segment.vector().setCheckedVersion(targetVersion);
            } else {
                inputs.add(new Input(
                        segment,
                        versions.getMaxVersion() <= targetVersion
                                ? versions
                                : versions.intersect(VersionSet.ofRange(1, targetVersion))));
            }
        }
        inputs.sort(Comparator.comparingLong(input -> -input.maxVersion));
        stopsAtUnmarkedRow =
                inputs.stream().allMatch(input -> input.checkedVersion == inputs.getFirst().checkedVersion);
        long seenVersion = inputs.stream()
                .filter(input -> !input.hasUncheckedRows())
                .mapToLong(input -> input.checkedVersion)
                .min()
                .orElse(targetVersion);
        for (Input input : inputs) {
            if (input.hasUncheckedRows() || input.maxVersion > seenVersion) {
                input.cursor.moveToRow(0, 0);
                input.cursor.copyKey(input.key);
                drivers.add(input);
            } else {
                probed.add(input);
                if (input.checkedVersion < targetVersion) {
                    outdated.add(input);
                }
            }
        }
    }

    /// Resolves up to `maxKeyCount` keys, and returns whether it has finished.
    boolean resolveKeys(int maxKeyCount) {
        for (int count = 0; count < maxKeyCount && !drivers.isEmpty(); count++) {
            resolveNextKey();
        }
        if (drivers.isEmpty()) {
            inputs.forEach(input -> input.vector.setCheckedVersion(targetVersion));
        }
        return drivers.isEmpty();
    }

    private void resolveNextKey() {
        key.copyFrom(drivers.element().key);
        boolean hasUncheckedRows = false;
        do {
            Input driver = drivers.remove();
            hasUncheckedRows |= driver.hasUncheckedRows();
            if (group.addRows(driver.cursor, driver.vector, key)) {
                driver.cursor.copyKey(driver.key);
                drivers.add(driver);
            }
        } while (!drivers.isEmpty() && drivers.element().key.compareTo(key) == 0);
        group.takeHasUnmarkedRow();
        for (Input input : hasUncheckedRows ? probed : outdated) {
            if (input.cursor.findKey(key)) {
                group.addRows(input.cursor, input.vector, key);
                if (group.takeHasUnmarkedRow() && stopsAtUnmarkedRow) {
                    break;
                }
            }
        }
        group.markSupersededRows();
    }
}
