package io.cinder.coordinator.consensus;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The entries after one snapshot, in memory and in the [BlockFile] `log-<snapshot index>`. It is for one thread.
///
/// A block holds the entries of one sync. An entry replaces all earlier ones with the same or a higher index, so a
/// truncation needs no record.
final class EntryLog implements Closeable {
    private static final int MAGIC = 0x434E524C; // "CNRL"
    private static final String FILE_PREFIX = "log-";
    /// Limits what one corrupt block of a rewritten file takes with it.
    private static final int REWRITE_BLOCK_ENTRY_COUNT = 256;
    private static final RecordCodec<Block> CODEC = RecordCodec.of(Block.class);

    /// @param commitIndex the entries up to this index, as of this block, are committed
    record Block(List<RaftEntry> entries, long commitIndex) {}

    /// A block that is in the file, and may not be durable yet.
    final class WrittenBlock {
        private final BlockFile blockFile;
        private int entryCount = entries.size();
        private long blockCommitIndex = commitIndex;

        private WrittenBlock(BlockFile blockFile) {
            this.blockFile = blockFile;
        }

        /// Any thread may call this.
        void syncFile() throws IOException {
            blockFile.syncFile();
        }

        /// Follows [#syncFile], on the thread of the log. It has no effect if the log has synced the block itself.
        void markSynced() throws IOException {
            if (equals(unsyncedBlock)) {
                unsyncedBlock = null;
                syncedEntryCount = entryCount;
                syncedCommitIndex = blockCommitIndex;
                if (syncedCommitIndex < commitIndex) {
                    writeProvisionalBlock();
                }
            }
        }
    }

    private final Disk disk;
    private final LogPosition base;
    private final List<RaftEntry> entries = new ArrayList<>();
    private int syncedEntryCount;
    private long commitIndex;
    private long syncedCommitIndex;
    private @Nullable BlockFile file;
    private @Nullable WrittenBlock unsyncedBlock;

    EntryLog(Disk disk, LogPosition base) {
        this.disk = disk;
        this.base = base;
    }

    /// Reads the valid prefix of the file, and returns false if the file is missing or corrupt.
    boolean readFile() throws IOException {
        if (!disk.exists(getFileName())) {
            return false;
        }
        BlockFile.Contents contents = BlockFile.readFile(disk, getFileName(), MAGIC);
        for (ByteBuffer payload : contents.payloads()) {
            Block block = CODEC.decode(payload);
            block.entries().forEach(this::appendEntry);
            commitIndex = block.commitIndex();
        }
        return !contents.corrupt();
    }

    /// Writes all entries to a new file. An existing file is never continued: its end may be torn, and after a failed
    /// sync the page cache can hold bytes that the disk does not.
    void rewriteFile(int preallocationBytes) throws IOException {
        List<byte[]> payloads = new ArrayList<>();
        Lists.partition(entries, REWRITE_BLOCK_ENTRY_COUNT).forEach(part -> payloads.add(encodeBlock(part)));
        // Without a block after them, corruption of the last entries would look like a torn write.
        payloads.add(encodeBlock(List.of()));
        file = BlockFile.replaceFile(disk, getFileName(), MAGIC, payloads, preallocationBytes);
        syncedEntryCount = entries.size();
        unsyncedBlock = null;
    }

    void deleteOtherFiles() throws IOException {
        for (String name : disk.listDirectory("")) {
            if (name.startsWith(FILE_PREFIX) && !name.equals(getFileName())) {
                disk.delete(name);
            }
        }
    }

    /// Returns the log that follows a snapshot at `position`. It is empty unless this log contains that position.
    EntryLog copySuffix(LogPosition position) {
        var suffix = new EntryLog(disk, position);
        long entryCount = position.index() - base.index();
        if (entryCount <= entries.size()
                && entries.get((int) entryCount - 1).position().equals(position)) {
            suffix.entries.addAll(entries.subList((int) entryCount, entries.size()));
            suffix.commitIndex = commitIndex;
        }
        return suffix;
    }

    void appendEntry(RaftEntry entry) {
        truncateFrom(entry.position().index());
        entries.add(entry);
    }

    void truncateFrom(long logIndex) {
        entries.subList(Math.toIntExact(logIndex - base.index() - 1), entries.size())
                .clear();
        syncedEntryCount = Math.min(syncedEntryCount, entries.size());
        commitIndex = Math.min(commitIndex, logIndex - 1);
        syncedCommitIndex = Math.min(syncedCommitIndex, commitIndex);
        if (unsyncedBlock != null) {
            unsyncedBlock.entryCount = Math.min(unsyncedBlock.entryCount, entries.size());
            unsyncedBlock.blockCommitIndex = Math.min(unsyncedBlock.blockCommitIndex, commitIndex);
        }
    }

    /// Makes all appended entries durable with one write and one sync.
    void syncEntries() throws IOException {
        if (hasUnsyncedEntries()) {
            syncWrittenBlock();
        }
        if (hasUnsyncedEntries() && writeChanges().isPresent()) {
            syncWrittenBlock();
        }
    }

    /// Writes the new entries and the commit index as one block, which the caller syncs. Returns nothing if they
    /// are durable.
    Optional<WrittenBlock> writeChanges() throws IOException {
        syncWrittenBlock();
        if (hasUnsyncedEntries() || syncedCommitIndex < commitIndex) {
            requireNonNull(file).appendBlock(encodeBlock(entries.subList(syncedEntryCount, entries.size())));
            unsyncedBlock = new WrittenBlock(file);
        }
        return Optional.ofNullable(unsyncedBlock);
    }

    /// Syncs the last result of [#writeChanges], or waits for the thread that does.
    void syncWrittenBlock() throws IOException {
        WrittenBlock block = unsyncedBlock;
        if (block != null) {
            block.syncFile();
            block.markSynced();
        }
    }

    long getSyncedIndex() {
        return base.index() + syncedEntryCount;
    }

    /// Returns a lower bound of the commit index that a power loss would leave.
    long getSyncedCommitIndex() {
        return syncedCommitIndex;
    }

    boolean hasUnsyncedEntries() {
        return syncedEntryCount < entries.size();
    }

    /// Writes the commit index for a recovery of the group. It becomes durable with the next block.
    void advanceCommitIndex(long logIndex) throws IOException {
        if (logIndex > commitIndex) {
            commitIndex = logIndex;
            writeProvisionalBlock();
        }
    }

    long getCommitIndex() {
        return Math.clamp(commitIndex, base.index(), getLastPosition().index());
    }

    List<RaftEntry> getEntries() {
        return Collections.unmodifiableList(entries);
    }

    LogPosition getBasePosition() {
        return base;
    }

    LogPosition getLastPosition() {
        return entries.isEmpty() ? base : entries.getLast().position();
    }

    long getSizeBytes() {
        return file == null ? 0 : file.getSizeBytes();
    }

    String getFileName() {
        return FILE_PREFIX + base.index();
    }

    @Override
    public void close() throws IOException {
        // A worker may still be syncing it, and its end must not write to the closed file.
        unsyncedBlock = null;
        if (file != null) {
            file.close();
        }
    }

    private void writeProvisionalBlock() throws IOException {
        // The file may still hold entries that unsynced ones replace, and only its last block may be torn.
        if (!hasUnsyncedEntries() && unsyncedBlock == null) {
            requireNonNull(file).writeProvisionalBlock(encodeBlock(List.of()));
        }
    }

    private byte[] encodeBlock(List<RaftEntry> blockEntries) {
        return CODEC.encode(new Block(blockEntries, commitIndex));
    }
}
