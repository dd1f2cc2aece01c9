package io.cinder.storage.store;

import io.cinder.core.id.TabletId;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/// Chooses disks for the tablets that need one, by round-robin weighted with free space. It belongs to the event loop.
///
/// Consecutive tablets, which are hot at the same time, get different disks, and an added disk gets the most.
final class DiskSelector {
    /// A choice matters only until the tablet has a rowset on that disk. Forgetting it sooner costs one repeated
    /// transfer.
    private static final int MAX_CHOICE_COUNT = 16_384;

    private final List<StorageDisk> disks;
    private final double[] credits;

    /// Not a field of the replica, because a prepare can precede the assignment of its tablet.
    private final LinkedHashMap<TabletId, StorageDisk> choices = new LinkedHashMap<>();

    DiskSelector(List<StorageDisk> disks) {
        this.disks = disks;
        this.credits = new double[disks.size()];
    }

    /// Repeats its choice for as long as that disk accepts loads. If none does, it returns the least full one.
    StorageDisk selectDisk(TabletId tabletId) {
        StorageDisk chosen = choices.get(tabletId);
        if (chosen != null && chosen.isSelectable()) {
            return chosen;
        }
        List<StorageDisk> candidates =
                disks.stream().filter(StorageDisk::isSelectable).toList();
        if (candidates.isEmpty()) {
            return Collections.max(
                    disks, Comparator.comparing(StorageDisk::isOnline).thenComparingLong(DiskSelector::getWeight));
        }
        double totalWeight = candidates.stream()
                .mapToDouble(disk -> (double) getWeight(disk))
                .sum();
        candidates.forEach(disk -> credits[disk.getIndex()] += getWeight(disk) / totalWeight);
        chosen = Collections.max(candidates, Comparator.comparingDouble(disk -> credits[disk.getIndex()]));
        credits[chosen.getIndex()]--;
        choices.putLast(tabletId, chosen);
        if (choices.size() > MAX_CHOICE_COUNT) {
            choices.pollFirstEntry();
        }
        return chosen;
    }

    private static long getWeight(StorageDisk disk) {
        return Math.max(1, disk.getMonitor().getUsableBytes());
    }
}
