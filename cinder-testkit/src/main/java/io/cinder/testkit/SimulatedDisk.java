package io.cinder.testkit;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// A storage device in memory, and the faults that a test can inject into it. It is for one thread.
public final class SimulatedDisk {
    private final RandomGenerator random;
    private Namespace namespace = new Namespace();
    private int generation;
    private long capacityBytes = 1L << 40;
    private long usedBytes;
    private double errorProbability;
    private boolean hasFreeInodes = true;
    private long syncCount;
    private Predicate<String> failingSyncFilter = _ -> false;
    private Optional<SimulatedHardware> hardware = Optional.empty();
    private Runnable syncListener = () -> {};
    private int operationsUntilCrash;
    private @Nullable Runnable crash;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /// Returns a view whose calls fail once its process has ended, or the disk has lost power or been replaced.
    public Disk mount() {
        return new MountedDisk(this, namespace, generation);
    }

    /// Drops or tears unsynced writes, creations, renames and deletions, each independently.
    public void failPower() {
        namespace.failPower(random);
        replaceNamespace(namespace);
    }

    /// Copies the current contents, unsynced changes included.
    public Snapshot takeSnapshot() {
        return new Snapshot(namespace.copy());
    }

    /// Replaces the contents, as with an old disk. The process must restart afterwards.
    public void restoreSnapshot(Snapshot snapshot) {
        replaceNamespace(snapshot.namespace.copy());
    }

    /// Deletes everything, as with a new disk. The process must restart afterwards.
    public void wipe() {
        replaceNamespace(new Namespace());
    }

    /// Makes writes fail that would raise [#getUsedBytes] above `capacityBytes`.
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /// Without free inodes, only the creation of files fails.
    public void setHasFreeInodes(boolean hasFreeInodes) {
        this.hasFreeInodes = hasFreeInodes;
    }

    void checkFreeInode() throws IOException {
        if (!hasFreeInodes) {
            throw new IOException("No space left on device");
        }
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getSyncCount() {
        return syncCount;
    }

    /// Makes each read, change or sync fail with `probability`.
    public void setErrorProbability(double probability) {
        errorProbability = probability;
    }

    /// Makes the next sync of a file that `pathFilter` accepts fail, and discard the file's unsynced writes.
    public void failNextSync(Predicate<String> pathFilter) {
        failingSyncFilter = pathFilter;
    }

    /// Makes every read of the file at `path` fail, as bad sectors do.
    public void setUnreadable(String path, boolean unreadable) {
        getInode(path).setUnreadable(unreadable);
    }

    /// Returns the sorted paths of all files.
    public List<String> listFiles() {
        return listFiles(inode -> !inode.isDirectory());
    }

    public void flipBit(String path, long bitIndex) {
        getInode(path).flipBit(bitIndex);
    }

    /// Flips one bit of a non-empty file that `pathFilter` accepts, and returns its path if there is such a file.
    public Optional<String> flipRandomBit(Predicate<String> pathFilter) {
        List<String> paths = listFiles(inode -> inode.getSizeBytes() > 0).stream()
                .filter(pathFilter)
                .toList();
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        String path = paths.get(random.nextInt(paths.size()));
        flipBit(path, random.nextLong((long) getInode(path).getSizeBytes() * Byte.SIZE));
        return Optional.of(path);
    }

    void unmount() {
        generation++;
        crash = null;
    }

    void setCrashPoint(int operationCount, Runnable crash) {
        this.operationsUntilCrash = operationCount;
        this.crash = crash;
    }

    void checkMounted(int mountGeneration) throws IOException {
        if (mountGeneration != generation) {
            throw new IOException("The disk is no longer mounted");
        }
    }

    void beginRead(int mountGeneration) throws IOException {
        checkMounted(mountGeneration);
        if (errorProbability > 0 && random.nextDouble() < errorProbability) {
            throw new IOException("Input/output error");
        }
    }

    void beginChange(int mountGeneration) throws IOException {
        checkMounted(mountGeneration);
        if (crash != null && operationsUntilCrash-- == 0) {
            crash.run();
        }
        beginRead(mountGeneration);
    }

    void beginSync(int mountGeneration) throws IOException {
        beginChange(mountGeneration);
        syncCount++;
        hardware.ifPresent(SimulatedHardware::recordSync);
        syncListener.run();
    }

    void syncFile(String path, Inode inode) throws IOException {
        if (failingSyncFilter.test(path)) {
            failingSyncFilter = _ -> false;
            inode.discardUnsyncedWrites();
            throw new IOException("Input/output error");
        }
        inode.sync();
    }

    void setHardware(SimulatedHardware hardware) {
        this.hardware = Optional.of(hardware);
    }

    Optional<SimulatedHardware> findHardware() {
        return hardware;
    }

    void setSyncListener(Runnable listener) {
        syncListener = listener;
    }

    /// Accounts for a change of file size, which may be negative.
    void allocateBytes(long sizeBytes) throws IOException {
        if (sizeBytes > 0 && usedBytes + sizeBytes > capacityBytes) {
            throw new IOException("No space left on device");
        }
        usedBytes += sizeBytes;
    }

    private Inode getInode(String path) {
        return requireNonNull(namespace.getEntries().get(path), path);
    }

    private List<String> listFiles(Predicate<Inode> filter) {
        return namespace.getEntries().entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void replaceNamespace(Namespace replacement) {
        unmount();
        namespace = replacement;
        usedBytes = replacement.getEntries().values().stream()
                .mapToLong(Inode::getSizeBytes)
                .sum();
    }

    /// The contents of a disk at one time. It can be restored repeatedly, to any disk.
    public static final class Snapshot {
        private final Namespace namespace;

        private Snapshot(Namespace namespace) {
            this.namespace = namespace;
        }
    }
}
