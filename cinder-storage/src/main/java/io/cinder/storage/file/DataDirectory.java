package io.cinder.storage.file;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Creates, lists and deletes the data files of one disk. Thread-safe; the methods that declare `IOException` block.

public final class DataDirectory {
    private static final String DIRECTORY = "data";
    private static final int NUMBER_DIGIT_COUNT = 12;

    final int diskIndex;
    final Scheduler scheduler;
    final FileHandleCache handles;
    final FooterCache footers;

    private final Disk disk;
    private final FileConfig config;
    private final FileTable fileTable = new FileTable();
    private final Set<DataFile> unlinkingFiles = ConcurrentHashMap.newKeySet();
    private final AtomicLong nextFileNumber = new AtomicLong(1);
    private final SharedFileAppender sharedFileAppender;
    private volatile boolean hasCreationFailed;

    public DataDirectory(int diskIndex, Environment environment, FileConfig config, FooterCache footers) {
        this.diskIndex = diskIndex;
        this.disk = environment.disk();
        this.scheduler = environment.scheduler();
        this.config = config;
        this.footers = footers;
        this.handles = new FileHandleCache(disk, config.maxOpenFileCount());
        this.sharedFileAppender = new SharedFileAppender(this, config.sharedFileBytes());
    }

    /// Returns whether a storage engine has ever started on `disk`.
    public static boolean existsOn(Disk disk) throws IOException {
        return disk.exists(DIRECTORY);
    }

    /// Lists the existing files. New files get higher numbers than those, and at least `minNextFileNumber`.
    public void open(long minNextFileNumber) throws IOException {
        disk.createDirectories(DIRECTORY);
        nextFileNumber.accumulateAndGet(minNextFileNumber, Math::max);
        for (String name : disk.listDirectory(DIRECTORY)) {
            FileName parsed = FileName.tryParse(name);
            if (parsed == null) {
                continue;
            }
            long sizeBytes = disk.getFileSizeBytes(formatPath(parsed.number(), parsed.kind()));
            fileTable.addFile(new DataFile(this, parsed.number(), parsed.kind(), sizeBytes));
            nextFileNumber.accumulateAndGet(parsed.number() + 1, Math::max);
        }
    }

    public FileTable getFileTable() {
        return fileTable;
    }

    public long getNextFileNumber() {
        return nextFileNumber.get();
    }

    public SegmentFileWriter createWriter() {
        return new SegmentFileWriter(this, sharedFileAppender, config.maxSharedSegmentBytes());
    }

    /// Stops appending small segments to `file`, so that it can become unused. It does not block.
    public void sealSharedFile(DataFile file) {
        sharedFileAppender.sealFile(file);
    }

    /// Returns a new, empty file, which it has added to `lease`.
    public DataFile createFile(FileKind kind, FileLease lease) throws IOException {
        var file = new DataFile(this, nextFileNumber.getAndIncrement(), kind, 0);
        try {
            disk.createFile(file.getPath()).close();
            hasCreationFailed = false;
        } catch (IOException failure) {
            hasCreationFailed = true;
            throw failure;
        }
        lease.addFile(file);
        fileTable.addFile(file);
        return file;
    }

    /// Returns whether the last [#createFile] has failed, as on a disk without free inodes.
    public boolean hasCreationFailed() {
        return hasCreationFailed;
    }

    /// Adds a placeholder for a file of the checkpoint, unless that exists. Its segments then stay in later checkpoints
    /// until repair replaces them, so the file can still be put back. It does not block.
    public void addFileIfMissing(long fileNumber) {
        var placeholder = new DataFile(this, fileNumber, FileKind.SEGMENTS, 0);
        placeholder.markMissing();
        fileTable.addFile(placeholder);
    }

    /// Gives the blocks of `oldFile` to a file with a new number, which it adds to `lease`.
    public DataFile renumberFile(DataFile oldFile, FileLease lease) throws IOException {
        var file = new DataFile(this, nextFileNumber.getAndIncrement(), oldFile.getKind(), oldFile.getSizeBytes());
        unlinkFile(oldFile, file.getPath());
        lease.addFile(file);
        fileTable.addFile(file);
        return file;
    }

    public void deleteFile(DataFile file) throws IOException {
        unlinkFile(file, null);
    }

    /// See [Disk#getChangeStamp]. It creates the directory again if that has been deleted.
    public long readChangeStamp() throws IOException {
        disk.createDirectories(DIRECTORY);
        return disk.getChangeStamp(DIRECTORY);
    }

    /// Marks and returns the files that something other than this process has deleted since the previous call.
    public List<DataFile> detectMissingFiles() throws IOException {
        List<DataFile> missingFiles = new ArrayList<>(fileTable.getFiles());
        Set<Long> listedNumbers = HashSet.newHashSet(missingFiles.size());
        disk.visitEntries(DIRECTORY, name -> {
            FileName parsed = FileName.tryParse(name);
            if (parsed != null) {
                listedNumbers.add(parsed.number());
            }
        });
        // In this order, because a file leaves the table before it leaves `unlinkingFiles`.
        missingFiles.removeIf(file -> listedNumbers.contains(file.getNumber())
                || file.isMissing()
                || unlinkingFiles.contains(file)
                || !fileTable.containsFile(file));
        for (DataFile file : missingFiles) {
            file.markMissing();
            sealSharedFile(file);
        }
        return missingFiles;
    }

    public void syncDirectory() throws IOException {
        disk.syncDirectory(DIRECTORY);
    }

    public void close() throws IOException {
        handles.close();
    }

    static String formatPath(long number, FileKind kind) {
        return DIRECTORY + "/" + Strings.padStart(Long.toString(number), NUMBER_DIGIT_COUNT, '0') + kind.getExtension();
    }

    /// Moves `file` to `targetPath`, or deletes it if that is null.
    private void unlinkFile(DataFile file, @Nullable String targetPath) throws IOException {
        unlinkingFiles.add(file);
        try {
            handles.closeFile(file);
            if (targetPath == null) {
                disk.delete(file.getPath());
            } else {
                disk.renameFile(file.getPath(), targetPath);
            }
            fileTable.removeFile(file);
        } finally {
            unlinkingFiles.remove(file);
        }
    }

    private record FileName(long number, FileKind kind) {
        static @Nullable FileName tryParse(String name) {
            for (FileKind kind : FileKind.values()) {
                if (name.endsWith(kind.getExtension())) {
                    Long number = Longs.tryParse(name.substring(
                            0, name.length() - kind.getExtension().length()));
                    return number == null ? null : new FileName(number, kind);
                }
            }
            return null;
        }
    }
}
