package io.cinder.storage.file;

import com.google.common.primitives.Longs;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.FetchVersions;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/// Creates, lists and deletes a node's data files. Thread-safe; the methods that declare `IOException` block.
public final class DataDirectory {
    private static final String DIRECTORY = "data";

    private final Disk disk;
    private final Scheduler scheduler;
    private final FileConfig config;
    private final FileHandleCache handles;
    private final NavigableMap<Long, DataFile> filesByNumber = new ConcurrentSkipListMap<>();
    private final AtomicLong nextFileNumber = new AtomicLong(1);
    private final SharedFileAppender sharedFileAppender;

    public DataDirectory(Environment environment, FileConfig config) {
        this.disk = environment.disk();
        this.scheduler = environment.scheduler();
        this.config = config;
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
        for (String name : disk.listDirectory(DIRECTORY)) {
            for (FileKind kind : FileKind.values()) {
                Long number = Longs.tryParse(name.replace(kind.getExtension(), ""));
                if (number != null && name.endsWith(kind.getExtension())) {
                    try (DiskFile file = disk.openFile(formatPath(number, kind))) {
                        filesByNumber.put(number, describeFile(number, kind, file.getSizeBytes()));
                    }
                }
            }
        }
        nextFileNumber.set(Math.max(minNextFileNumber, filesByNumber.isEmpty() ? 1 : filesByNumber.lastKey() + 1));
    }

    /// Returns a view of all files, by ascending number.
    public Collection<DataFile> getFiles() {
        return Collections.unmodifiableCollection(filesByNumber.values());
    }

    public long getNextFileNumber() {
        return nextFileNumber.get();
    }

    /// Returns the segment at `location`, unless its file is missing or too short.
    public Optional<StoredSegment> findSegment(FetchVersions.SegmentLocation location) {
        return Optional.ofNullable(filesByNumber.get(location.fileNumber()))
                .filter(file -> location.fileOffset() + location.sizeBytes() <= file.getSizeBytes())
                .map(file -> new StoredSegment(file, location.fileOffset(), location.sizeBytes()));
    }

    public SegmentFileWriter createWriter() {
        return new SegmentFileWriter(this, sharedFileAppender, config.maxSharedSegmentBytes());
    }

    /// Stops appending small segments to `file`, so that it can become unused. It does not block.
    public void sealSharedFile(DataFile file) {
        sharedFileAppender.sealFile(file);
    }

    /// Returns a new, empty file with one pin.
    public DataFile createFile(FileKind kind) throws IOException {
        DataFile file = describeFile(nextFileNumber.getAndIncrement(), kind, 0);
        disk.createFile(file.getPath()).close();
        return registerFile(file);
    }

    /// Gives the blocks of `oldFile` to a file with a new number, which it returns with one pin.
    public DataFile renumberFile(DataFile oldFile) throws IOException {
        DataFile file = describeFile(nextFileNumber.getAndIncrement(), oldFile.getKind(), oldFile.getSizeBytes());
        handles.closeFile(oldFile.getPath());
        disk.renameFile(oldFile.getPath(), file.getPath());
        filesByNumber.remove(oldFile.getNumber());
        return registerFile(file);
    }

    public void deleteFile(DataFile file) throws IOException {
        handles.closeFile(file.getPath());
        disk.delete(file.getPath());
        filesByNumber.remove(file.getNumber());
    }

    public void syncDirectory() throws IOException {
        disk.syncDirectory(DIRECTORY);
    }

    public void close() throws IOException {
        handles.close();
    }

    private DataFile registerFile(DataFile file) {
        file.pin();
        filesByNumber.put(file.getNumber(), file);
        return file;
    }

    private DataFile describeFile(long number, FileKind kind, long sizeBytes) {
        return new DataFile(number, kind, formatPath(number, kind), sizeBytes, handles, scheduler);
    }

    private static String formatPath(long number, FileKind kind) {
        return String.format(Locale.ROOT, "%s/%012d%s", DIRECTORY, number, kind.getExtension());
    }
}
