package io.cinder.bench.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.cinder.bench.history.HistoryEvent.KeyRead;
import io.cinder.bench.history.HistoryEvent.KeyRevert;
import io.cinder.bench.history.HistoryEvent.KeyWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Compares each read of the key table with a [KeyModel] of the loads at its snapshot.
final class KeyHistory {
    private final Findings findings;
    private final NavigableMap<Long, List<KeyWrite>> writesByCommitIndex = new TreeMap<>();
    private final List<KeyRevert> reverts = new ArrayList<>();

    KeyHistory(Findings findings) {
        this.findings = findings;
    }

    void addWrite(KeyWrite write) {
        writesByCommitIndex
                .computeIfAbsent(write.commitIndex(), _ -> new ArrayList<>())
                .add(write);
    }

    void addRevert(KeyRevert revert) {
        reverts.add(revert);
    }

    void checkRead(KeyRead read) {
        findings.recordCheck(
                Promise.VISIBLE,
                read.isEarlier()
                        || writesByCommitIndex.tailMap(read.snapshot(), false).values().stream()
                                .flatMap(List::stream)
                                .noneMatch(write -> write.interval().precedes(read.interval())),
                () -> "The read of keys at snapshot=%d, %s precedes an acknowledged load"
                        .formatted(read.snapshot(), read.interval()));
        // At most one revert may or may not be in the snapshot.
        String expectedRows = formatRows(read.snapshot(), revert -> revert.snapshotAfter() <= read.snapshot());
        findings.recordCheck(
                Promise.KEYED,
                read.rows().equals(expectedRows)
                        || read.rows()
                                .equals(formatRows(
                                        read.snapshot(), revert -> revert.snapshotBefore() < read.snapshot())),
                () -> "The read at snapshot=%d, replicaNumber=%d, %s has the unexpected rows %s, and lacks %s"
                        .formatted(
                                read.snapshot(),
                                read.replicaNumber(),
                                read.interval(),
                                subtractRows(read.rows(), expectedRows),
                                subtractRows(expectedRows, read.rows())));
    }

    private static Multiset<String> subtractRows(String rows, String otherRows) {
        return Multisets.difference(
                LinkedHashMultiset.create(rows.lines().toList()),
                HashMultiset.create(otherRows.lines().toList()));
    }

    private String formatRows(long snapshot, Predicate<KeyRevert> isApplied) {
        List<KeyWrite> writes = writesByCommitIndex.headMap(snapshot, true).values().stream()
                .flatMap(List::stream)
                .toList();
        if (writes.isEmpty()) {
            return "";
        }
        Set<Integer> revertedIndexes =
                reverts.stream().filter(isApplied).map(KeyRevert::batchIndex).collect(Collectors.toSet());
        ChangeGenerator generator = writes.getFirst().generator();
        var model = new KeyModel(generator);
        writes.stream()
                .map(KeyWrite::batchIndex)
                .filter(index -> !revertedIndexes.contains(index))
                .forEach(model::applyBatch);
        return IntStream.range(0, generator.keyCount())
                .mapToObj(model::formatRow)
                .filter(row -> !row.isEmpty())
                .collect(Collectors.joining("\n"));
    }
}
