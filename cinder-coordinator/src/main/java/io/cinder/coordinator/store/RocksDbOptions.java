package io.cinder.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/// The settings of a [RocksDbStore], and their native memory.
final class RocksDbOptions implements AutoCloseable {
    /// Holds the filters and indexes of 100 million labels, which take 145 MB.
    private static final long BLOCK_CACHE_BYTES = 256L << 20;
    /// Gives 1% false positives.
    private static final int FILTER_BITS_PER_KEY = 10;
    /// About 8 bits per label in a full memtable. Nearly every lookup is for a new label, and then needs no search.
    private static final double MEMTABLE_FILTER_SIZE_RATIO = 0.01;

    /// At 64 MB a file, enough to keep a store of 60 GB open.
    private static final int MAX_OPEN_FILES = 1000;

    /// One flush and three compactions, so that a long compaction of one keyspace does not stall the writes of another.
    private static final int MAX_BACKGROUND_JOBS = 4;

    /// Spreads the writeback of a new file, for which a sync of the Raft log would otherwise wait.
    private static final long WRITEBACK_INTERVAL_BYTES = 1 << 20;

    /// Each checkpoint writes up to four files, and each compaction of them rewrites the whole next level.
    private static final int LEVEL0_FILE_COUNT = 12;

    private final Cache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
    private final Filter labelFilter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final DBOptions databaseOptions = new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setMaxBackgroundJobs(MAX_BACKGROUND_JOBS)
            .setBytesPerSync(WRITEBACK_INTERVAL_BYTES)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0);
    private final List<ColumnFamilyDescriptor> columnFamilies = Arrays.stream(KeyValueStore.Keyspace.values())
            .map(this::describeColumnFamily)
            .toList();

    DBOptions getDatabaseOptions() {
        return databaseOptions;
    }

    /// Returns one column family per keyspace, in ordinal order.
    List<ColumnFamilyDescriptor> getColumnFamilies() {
        return columnFamilies;
    }

    @Override
    public void close() {
        columnFamilies.forEach(family -> family.getOptions().close());
        databaseOptions.close();
        labelFilter.close();
        blockCache.close();
    }

    private ColumnFamilyDescriptor describeColumnFamily(KeyValueStore.Keyspace keyspace) {
        var table = new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
        var options = new ColumnFamilyOptions()
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(LEVEL0_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(3 * LEVEL0_FILE_COUNT)
                .setLevel0StopWritesTrigger(5 * LEVEL0_FILE_COUNT);
        if (keyspace == KeyValueStore.Keyspace.LABELS) {
            table.setFilterPolicy(labelFilter).setPartitionFilters(true);
            options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SIZE_RATIO);
        }
        return new ColumnFamilyDescriptor(
                keyspace == KeyValueStore.Keyspace.STATE
                        ? RocksDB.DEFAULT_COLUMN_FAMILY
                        : keyspace.name().getBytes(UTF_8),
                options.setTableFormatConfig(table));
    }
}
