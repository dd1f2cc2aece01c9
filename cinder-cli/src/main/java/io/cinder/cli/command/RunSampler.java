package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cinder.format.InputOptions;
import io.cinder.load.file.FileLoadPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Selects *runs* of consecutive records by which a later file is recognized as an edited copy: the first records, the
/// last ones, and the runs with the smallest hashes, which do not depend on their position. A [RecordMultiset] of the
/// whole file counts as one more run. Labels derive from the results, so these must never change.
///
/// A run counts only if its records all differ, because unrelated files with few distinct rows share runs by chance.
final class RunSampler implements RecordScanner.Sink {
    private static final int RUN_RECORD_COUNT = 16;
    private static final int MARKED_SAMPLE_COUNT = 8;

    /// Finds a loaded file within one that is about 30 times as long.
    private static final int CHECKED_SAMPLE_COUNT = 96;

    /// This many records and bytes identify the start or the end of a file.
    private static final int MIN_EDGE_RECORD_COUNT = 4;

    private static final int MIN_EDGE_BYTES = 64;
    private static final long FNV_OFFSET = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    /// @param marked the runs that a loaded file commits
    /// @param checked the runs that a new file looks up, which include `marked`
    /// @param lastRecord what a loaded file with only that record has committed
    record Runs(List<HashCode> marked, List<HashCode> checked, HashCode lastRecord, long recordCount) {}

    private record InputRecord(long hash, long sizeBytes) {}

    private final String assignments;
    private final RecordScanner scanner;
    private final List<InputRecord> firstRecords = new ArrayList<>();
    private final Deque<InputRecord> lastRecords = new ArrayDeque<>();
    private final NavigableMap<Long, HashCode> samplesByRank = new TreeMap<>();
    private final RecordMultiset allRecords = new RecordMultiset(RUN_RECORD_COUNT);

    private long recordCount;
    private long recordHash = FNV_OFFSET;
    private long recordBytes;

    RunSampler(InputOptions options) {
        assignments = options.assignments().stream()
                .map(FileLoadPlan::normalizeExpression)
                .sorted()
                .collect(Collectors.joining(","));
        scanner = switch (options.format()) {
            case CSV -> new CsvRecordScanner(options, this);
            case JSON -> new JsonRecordScanner(options.jsonRoot(), this);
            default -> (_, _) -> {};
        };
    }

    void addBytes(byte[] bytes, int length) {
        scanner.addBytes(bytes, length);
    }

    Runs finishInput() {
        scanner.finishInput();
        var runs = new Runs(
                new ArrayList<>(),
                new ArrayList<>(),
                hashRun("only", lastRecords.reversed().stream().limit(1).toList()),
                recordCount);
        addEdgeRuns("first", firstRecords, 1, runs);
        // Unrelated files often end with one equal row.
        addEdgeRuns("last", List.copyOf(lastRecords).reversed(), 2, runs);
        samplesByRank.values().stream().limit(MARKED_SAMPLE_COUNT).forEach(runs.marked()::add);
        runs.checked().addAll(samplesByRank.values());
        allRecords.computeHash(createHasher("multiset")).ifPresent(hash -> {
            runs.marked().add(hash);
            runs.checked().add(hash);
        });
        return runs;
    }

    /// Marks the shortest run that identifies the edge, within half of the file so that an edit leaves one edge intact.
    private void addEdgeRuns(String kind, List<InputRecord> records, int minLength, Runs runs) {
        boolean isMarked = false;
        for (int length = minLength; length <= records.size() && areDistinct(records.subList(0, length)); length *= 2) {
            List<InputRecord> run = records.subList(0, length);
            HashCode hash = hashRun(kind, run);
            runs.checked().add(hash);
            boolean isIdentifying = length == RUN_RECORD_COUNT
                    || (length >= MIN_EDGE_RECORD_COUNT
                            && run.stream().mapToLong(InputRecord::sizeBytes).sum() >= MIN_EDGE_BYTES);
            boolean isLongest = length >= Math.min(2, recordCount) && 4L * length > recordCount;
            if (!isMarked && (isIdentifying || isLongest)) {
                runs.marked().add(hash);
                isMarked = true;
            }
        }
    }

    @Override
    public void addByte(byte value) {
        recordHash = (recordHash ^ (value & 0xff)) * FNV_PRIME;
        recordBytes++;
    }

    @Override
    public void endRecord() {
        if (recordBytes == 0) {
            return;
        }
        var record = new InputRecord(recordHash, recordBytes);
        allRecords.addRecord(recordHash);
        recordHash = FNV_OFFSET;
        recordBytes = 0;
        if (++recordCount <= RUN_RECORD_COUNT) {
            firstRecords.add(record);
        } else {
            lastRecords.removeFirst();
        }
        lastRecords.addLast(record);
        if (recordCount >= RUN_RECORD_COUNT) {
            sampleLastRun();
        }
    }

    private void sampleLastRun() {
        long rank = 0;
        for (InputRecord record : lastRecords) {
            rank = (Long.rotateLeft(rank, 29) ^ record.hash()) * 0x9e3779b97f4a7c15L;
        }
        if ((samplesByRank.size() < CHECKED_SAMPLE_COUNT || rank < samplesByRank.lastKey())
                && !samplesByRank.containsKey(rank)
                && areDistinct(lastRecords)) {
            samplesByRank.put(rank, hashRun("sample", lastRecords));
            if (samplesByRank.size() > CHECKED_SAMPLE_COUNT) {
                samplesByRank.pollLastEntry();
            }
        }
    }

    private static boolean areDistinct(Collection<InputRecord> records) {
        Set<InputRecord> seen = new HashSet<>();
        return records.stream().allMatch(seen::add);
    }

    private HashCode hashRun(String kind, Collection<InputRecord> records) {
        Hasher hasher = createHasher(kind);
        records.forEach(record -> hasher.putLong(record.hash()));
        return hasher.hash();
    }

    /// Equal records with other assignments, such as a constant date, are other rows.
    private Hasher createHasher(String kind) {
        return Hashing.sha256().newHasher().putString(kind + "/" + assignments + "/", UTF_8);
    }
}
