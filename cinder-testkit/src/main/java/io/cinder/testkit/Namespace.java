package io.cinder.testkit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// The directory entries of a simulated disk: those that are visible, and those that would survive power loss.
final class Namespace {
    private final NavigableMap<String, Inode> entries = new TreeMap<>();
    private final NavigableMap<String, Inode> durableEntries = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    Namespace() {
        addDurableEntry("", new Inode(true));
    }

    static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    NavigableMap<String, Inode> getEntries() {
        return entries;
    }

    List<String> listDirectory(String path) {
        String prefix = path.isEmpty() ? "" : path + "/";
        return entries.subMap(prefix, false, prefix + Character.MAX_VALUE, false).keySet().stream()
                .map(descendant -> descendant.substring(prefix.length()))
                .filter(name -> name.indexOf('/') < 0)
                .toList();
    }

    void addDurableEntry(String path, Inode inode) {
        entries.put(path, inode);
        durableEntries.put(path, inode);
    }

    /// Atomically creates, renames or deletes the entry of `inode`.
    void changeEntry(Inode inode, @Nullable String oldPath, @Nullable String newPath) {
        var change = new Change(inode, oldPath, newPath);
        change.applyTo(entries);
        unsyncedChanges.add(change);
    }

    /// Makes the changes in `directory` durable, with the earlier changes to the same files.
    void syncDirectory(String directory) {
        Set<Inode> inodes = new HashSet<>();
        List<Change> syncedChanges = new ArrayList<>();
        for (int index = unsyncedChanges.size() - 1; index >= 0; index--) {
            Change change = unsyncedChanges.get(index);
            if (change.getDirectory().equals(directory) || inodes.contains(change.inode())) {
                inodes.add(change.inode());
                syncedChanges.add(unsyncedChanges.remove(index));
            }
        }
        syncedChanges.reversed().forEach(change -> change.applyTo(durableEntries));
    }

    /// Keeps a random subset of the unsynced changes to entries and contents.
    void failPower(RandomGenerator random) {
        for (Change change : unsyncedChanges) {
            if (random.nextBoolean()) {
                change.applyTo(durableEntries);
            }
        }
        unsyncedChanges.clear();
        entries.clear();
        durableEntries.forEach((path, inode) -> {
            if (path.isEmpty() || entries.containsKey(getParent(path))) {
                entries.put(path, inode);
                inode.failPower(random);
            }
        });
        durableEntries.keySet().retainAll(entries.keySet());
    }

    /// Returns a synced copy of the visible entries and their contents.
    Namespace copy() {
        var copy = new Namespace();
        entries.forEach((path, inode) -> copy.addDurableEntry(path, inode.copy()));
        return copy;
    }

    private record Change(
            Inode inode, @Nullable String oldPath, @Nullable String newPath) {
        String getDirectory() {
            return getParent(newPath != null ? newPath : requireNonNull(oldPath));
        }

        void applyTo(Map<String, Inode> target) {
            if (oldPath != null && !target.remove(oldPath, inode)) {
                // An earlier rename was lost, and a file never has two names.
                target.values().remove(inode);
            }
            if (newPath != null) {
                target.put(newPath, inode);
            }
        }
    }
}
