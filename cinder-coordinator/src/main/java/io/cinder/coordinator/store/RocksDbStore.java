package io.cinder.coordinator.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// A store in RocksDB, with one column family per keyspace and no write-ahead log.
///
/// The directory `store` is a working copy, which each restore rebuilds from hard links to a checkpoint. The event loop
/// owns the database; the monitor only keeps it from closing under a worker. Threads of the store insert its
/// writes, and read labels in advance.
public final class RocksDbStore implements CheckpointStore, AutoCloseable {
    private static final String WORKING_DIRECTORY = "store";

    /// Enough reads in flight for a disk to serve the labels that are not in memory.
    private static final int READER_THREAD_COUNT = 8;

    /// Flushing this many keys takes about 20 ms.
    private static final int MAX_UNFLUSHED_KEY_COUNT = 20_000;

    private static final int MAX_FLUSH_COUNT = 3;

    /// Labels hold no row values.
    private static final List<Keyspace> ERASED_KEYSPACES = List.of(Keyspace.STATE, Keyspace.HISTORY);

    private final Path dataDirectory;
    private final RocksDbOptions options;
    private final WriteOptions writeOptions;
    private final List<ColumnFamilyHandle> columnFamilies = new ArrayList<>();

    private final ExecutorService writerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-writer").daemon().factory());
    private final Map<Keyspace, WriteBuffer> writeBuffers = Maps.immutableEnumMap(Maps.toMap(
            EnumSet.allOf(Keyspace.class),
            keyspace -> new WriteBuffer(writerThread, batch -> insertBatch(keyspace, batch))));

    private final ExecutorService readerThreads = Executors.newFixedThreadPool(
            READER_THREAD_COUNT,
            Thread.ofPlatform().name("store-reader").daemon().factory());

    /// Other threads hold it for reading while they use `database`.
    private final ReadWriteLock openLock = new ReentrantReadWriteLock();

    private ReadCache labelCache = new ReadCache(readerThreads, this::readLabel);

    private @Nullable RocksDB database;
    private Consumer<CinderException> readFailureListener = _ -> {};
    private boolean closed;

    /// @param dataDirectory the root of the process's disk
    public RocksDbStore(Path dataDirectory) {
        loadNativeLibrary();
        this.dataDirectory = dataDirectory;
        this.options = new RocksDbOptions();
        this.writeOptions = new WriteOptions().setDisableWAL(true);
    }

    @Override
    public byte @Nullable [] getValue(Keyspace keyspace, byte[] key) {
        var storeKey = new StoreKey(key);
        Mutation buffered = keyspace == Keyspace.LABELS && labelCache.containsKey(storeKey)
                ? null
                : getWriteBuffer(keyspace).findMutation(storeKey);
        if (buffered != null) {
            return buffered.value();
        }
        if (database == null) {
            return null;
        }
        try {
            return keyspace == Keyspace.LABELS
                    ? labelCache.getValue(storeKey)
                    : database.get(getColumnFamily(keyspace), key);
        } catch (RocksDBException failure) {
            throw reportReadFailure("read", failure);
        }
    }

    @Override
    public void prefetchValue(Keyspace keyspace, byte[] key) {
        var storeKey = new StoreKey(key);
        if (keyspace == Keyspace.LABELS
                && !labelCache.containsKey(storeKey)
                && getWriteBuffer(keyspace).findMutation(storeKey) == null) {
            labelCache.prefetchValue(storeKey);
        }
    }

    @Override
    public void startPrefetches() {
        labelCache.startPrefetches();
    }

    @Override
    public void scanRange(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor) {
        try {
            scanDatabase(keyspace, fromKey, toKey, getWriteBuffer(keyspace).copyRange(fromKey, toKey), visitor);
        } catch (RocksDBException failure) {
            throw reportReadFailure("scan", failure);
        }
    }

    @Override
    public Runnable createScanTask(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor) {
        List<Mutation> buffered = getWriteBuffer(keyspace).copyRange(fromKey, toKey);
        return () -> {
            openLock.readLock().lock();
            try {
                scanDatabase(keyspace, fromKey, toKey, buffered, visitor);
            } catch (RocksDBException failure) {
                throw translateFailure("scan", WORKING_DIRECTORY, failure);
            } finally {
                openLock.readLock().unlock();
            }
        };
    }

    /// Visits the entries of the database, with the sorted changes in `buffered` applied.
    private void scanDatabase(
            Keyspace keyspace, byte[] fromKey, byte[] toKey, List<Mutation> buffered, EntryVisitor visitor)
            throws RocksDBException {
        if (database == null) {
            return;
        }
        PeekingIterator<Mutation> changes = Iterators.peekingIterator(buffered.iterator());
        try (var upperBound = new Slice(toKey);
                ReadOptions readOptions = new ReadOptions().setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(getColumnFamily(keyspace), readOptions)) {
            iterator.seek(fromKey);
            byte[] key = readKey(iterator);
            while (key != null || changes.hasNext()) {
                int order = key == null
                        ? 1
                        : changes.hasNext()
                                ? Arrays.compareUnsigned(key, changes.peek().key())
                                : -1;
                Mutation entry =
                        order < 0 ? new Mutation(keyspace, requireNonNull(key), iterator.value()) : changes.next();
                if (entry.value() != null && !visitor.visitEntry(entry.key(), entry.value())) {
                    return;
                }
                if (order <= 0) {
                    iterator.next();
                    key = readKey(iterator);
                }
            }
        }
    }

    /// Returns null at the end.
    private static byte @Nullable [] readKey(RocksIterator iterator) throws RocksDBException {
        if (iterator.isValid()) {
            return iterator.key();
        }
        iterator.status();
        return null;
    }

    private byte @Nullable [] readLabel(byte[] key) throws RocksDBException {
        openLock.readLock().lock();
        try {
            return database == null ? null : database.get(getColumnFamily(Keyspace.LABELS), key);
        } finally {
            openLock.readLock().unlock();
        }
    }

    @Override
    public void writeBatch(List<Mutation> mutations) {
        try {
            for (Mutation mutation : mutations) {
                var key = new StoreKey(mutation.key());
                if (mutation.keyspace() == Keyspace.LABELS) {
                    labelCache.removeKey(key);
                }
                getWriteBuffer(mutation.keyspace()).addMutation(key, mutation);
            }
        } catch (ExecutionException failure) {
            throw translateFailure("write", WORKING_DIRECTORY, failure);
        }
    }

    @Override
    public void setReadFailureListener(Consumer<CinderException> listener) {
        readFailureListener = listener;
    }

    @Override
    public synchronized void flushChanges() {
        if (database == null) {
            return;
        }
        try (var flushOptions = new FlushOptions()) {
            // The event loop waits while a checkpoint flushes what was written during the last flush.
            for (int count = 0; count < MAX_FLUSH_COUNT; count++) {
                database.flush(flushOptions, columnFamilies);
                if (database.getAggregatedLongProperty("rocksdb.num-entries-active-mem-table")
                        < MAX_UNFLUSHED_KEY_COUNT) {
                    break;
                }
            }
        } catch (RocksDBException failure) {
            throw translateFailure("flush", WORKING_DIRECTORY, failure);
        }
    }

    @Override
    public Runnable createErasureTask() {
        ERASED_KEYSPACES.forEach(this::drainWriteBuffer);
        return () -> ERASED_KEYSPACES.forEach(this::compactKeyspace);
    }

    private synchronized void compactKeyspace(Keyspace keyspace) {
        if (database == null) {
            return;
        }
        try (var compaction = new CompactRangeOptions()) {
            // A file that is only moved to the last level would keep its deleted values.
            compaction.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
            database.compactRange(getColumnFamily(keyspace), null, null, compaction);
        } catch (RocksDBException failure) {
            throw translateFailure("compact", WORKING_DIRECTORY, failure);
        }
    }

    @Override
    public void createCheckpoint(String directory) {
        writeBuffers.keySet().forEach(this::drainWriteBuffer);
        try (Checkpoint checkpoint = Checkpoint.create(requireNonNull(database))) {
            checkpoint.createCheckpoint(resolvePath(directory));
        } catch (RocksDBException failure) {
            throw translateFailure("create", directory, failure);
        }
    }

    @Override
    public synchronized void verifyCheckpoint(String directory, Set<String> verifiedFiles) {
        checkState(!closed, "The store is closed");
        try {
            RocksDbCheckpoint.verifyFiles(dataDirectory.resolve(directory), options, verifiedFiles);
        } catch (IOException | RocksDBException failure) {
            throw translateFailure("verify", directory, failure);
        }
    }

    @Override
    public synchronized void restoreCheckpoint(@Nullable String directory) {
        openLock.writeLock().lock();
        try {
            closeDatabase();
            Path workingDirectory = Files.createDirectories(dataDirectory.resolve(WORKING_DIRECTORY));
            MoreFiles.deleteDirectoryContents(workingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            if (directory != null) {
                cloneFiles(dataDirectory.resolve(directory), workingDirectory);
            }
            database = RocksDB.open(
                    options.getDatabaseOptions(),
                    workingDirectory.toString(),
                    options.getColumnFamilies(),
                    columnFamilies);
        } catch (IOException | RocksDBException failure) {
            throw translateFailure("restore", WORKING_DIRECTORY, failure);
        } finally {
            openLock.writeLock().unlock();
        }
    }

    @Override
    public boolean isImmutableFile(String fileName) {
        return RocksDbCheckpoint.isTableFile(fileName);
    }

    /// Releases native memory, after the event loop has stopped.
    @Override
    public synchronized void close() {
        closed = true;
        openLock.writeLock().lock();
        try {
            closeDatabase();
        } finally {
            openLock.writeLock().unlock();
        }
        readerThreads.shutdown();
        writerThread.shutdown();
        writeOptions.close();
        options.close();
    }

    /// RocksDB would delete the library that it extracts only at a normal exit, and leave 17 MB after each kill.
    private static void loadNativeLibrary() {
        try {
            Path directory = Files.createTempDirectory("cinder-rocksdb-");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot extract the native library of RocksDB", failure);
        }
        RocksDB.loadLibrary();
    }

    private WriteBuffer getWriteBuffer(Keyspace keyspace) {
        return requireNonNull(writeBuffers.get(keyspace));
    }

    private void drainWriteBuffer(Keyspace keyspace) {
        try {
            getWriteBuffer(keyspace).drainChanges();
        } catch (ExecutionException | RocksDBException failure) {
            throw translateFailure("write", WORKING_DIRECTORY, failure);
        }
    }

    /// Runs on the writer thread, or on the event loop while that thread has no batch of `keyspace`.
    private void insertBatch(Keyspace keyspace, List<Mutation> mutations) throws RocksDBException {
        try (var batch = new WriteBatch()) {
            for (Mutation mutation : mutations) {
                if (mutation.value() == null) {
                    batch.delete(getColumnFamily(keyspace), mutation.key());
                } else {
                    batch.put(getColumnFamily(keyspace), mutation.key(), mutation.value());
                }
            }
            requireNonNull(database).write(writeOptions, batch);
        }
    }

    private void cloneFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        for (Path source : MoreFiles.listFiles(sourceDirectory)) {
            Path target = targetDirectory.resolve(source.getFileName());
            if (isImmutableFile(source.toString())) {
                Files.createLink(target, source);
            } else {
                Files.copy(source, target);
            }
        }
    }

    private void closeDatabase() {
        writeBuffers.values().forEach(WriteBuffer::discardChanges);
        if (database != null) {
            // This closes the column family handles too.
            database.close();
            database = null;
        }
        columnFamilies.clear();
        labelCache = new ReadCache(readerThreads, this::readLabel);
    }

    @SuppressWarnings("EnumOrdinal") // The list is built from Keyspace.values().
    private ColumnFamilyHandle getColumnFamily(Keyspace keyspace) {
        return columnFamilies.get(keyspace.ordinal());
    }

    private String resolvePath(String directory) {
        return dataDirectory.resolve(directory).toString();
    }

    private CinderException reportReadFailure(String action, RocksDBException cause) {
        CinderException failure = translateFailure(action, WORKING_DIRECTORY, cause);
        readFailureListener.accept(failure);
        return failure;
    }

    private CinderException translateFailure(String action, String directory, Exception failure) {
        Throwable cause = failure instanceof ExecutionException ? failure.getCause() : failure;
        boolean corrupt = cause instanceof RocksDBException rocksFailure
                && rocksFailure.getStatus() != null
                && rocksFailure.getStatus().getCode() == Status.Code.Corruption;
        return new CinderException(
                corrupt ? ErrorCode.CORRUPT_DATA : ErrorCode.DISK_FAILURE,
                "Cannot %s the store in directory=%s: %s".formatted(action, resolvePath(directory), failure),
                failure);
    }
}
