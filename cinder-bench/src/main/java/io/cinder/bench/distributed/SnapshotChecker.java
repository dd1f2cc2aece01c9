package io.cinder.bench.distributed;

import static io.cinder.bench.distributed.SalesQuery.VALUES_PER_ROW;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.cinder.bench.workload.ReceiptCursor;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTotal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Compares each answer of one day with the batches that were committed at its snapshot, exactly.
///
/// It generates the batches again in commit order, once for each [StoreShard], and evaluates each query when it reaches
/// its snapshot.
final class SnapshotChecker {
    /// A running shard holds 2 MB for each of its stores whose products a query ranks.
    private static final int SHARD_COUNT = 32;

    private final List<Batch> batches;
    private final List<RunEvent.Query> answers;
    private final Queue<String> errors = new ConcurrentLinkedQueue<>();

    /// The sums over all shards, for the queries without a store, by their index in `answers`.
    private final Map<Integer, Map<Long, SalesTotal>> globalGroups = new ConcurrentHashMap<>();

    record Batch(SalesGenerator generator, long batchIndex, long rowCount, long commitIndex) {}

    private SnapshotChecker(Collection<Batch> batches, Collection<RunEvent.Query> answers) {
        this.batches =
                batches.stream().sorted(comparingLong(Batch::commitIndex)).toList();
        this.answers =
                answers.stream().sorted(comparingLong(RunEvent.Query::snapshot)).toList();
    }

    /// Returns a description of each wrong answer.
    static List<String> findErrors(Collection<Batch> batches, Collection<RunEvent.Query> answers) {
        var checker = new SnapshotChecker(batches, answers);
        Set<SalesQuery> queries = answers.stream().map(RunEvent.Query::query).collect(Collectors.toSet());
        IntStream.range(0, SHARD_COUNT)
                .parallel()
                .forEach(shardIndex -> checker.replayShard(new StoreShard(shardIndex, SHARD_COUNT, queries)));
        checker.globalGroups.forEach((index, groups) -> checker.compareGroups(checker.answers.get(index), groups));
        return List.copyOf(checker.errors);
    }

    private void replayShard(StoreShard shard) {
        int batchCount = 0;
        for (int index = 0; index < answers.size(); index++) {
            RunEvent.Query answer = answers.get(index);
            while (batchCount < batches.size() && batches.get(batchCount).commitIndex() <= answer.snapshot()) {
                Batch batch = batches.get(batchCount++);
                ReceiptCursor receipts = batch.generator().openCursor(batch.batchIndex());
                shard.addBatch(receipts, batch.rowCount());
            }
            SalesQuery query = answer.query();
            if (query.storeId() == 0) {
                Map<Long, SalesTotal> sums = globalGroups.computeIfAbsent(index, _ -> new ConcurrentHashMap<>());
                shard.computeGroups(query).forEach((key, total) -> sums.merge(key, total, SalesTotal::plus));
            } else if (shard.hasStore(query.storeId())) {
                if (query.kind() == QueryKind.TOP_PRODUCTS) {
                    findRankingError(answer, shard).ifPresent(error -> recordError(answer, error));
                } else {
                    compareGroups(answer, shard.computeGroups(query));
                }
            }
        }
    }

    private void compareGroups(RunEvent.Query answer, Map<Long, SalesTotal> expectedGroups) {
        Map<Long, SalesTotal> actualGroups = decodeGroups(answer.rows());
        if (!actualGroups.equals(expectedGroups) || actualGroups.size() != answer.rows().length / VALUES_PER_ROW) {
            recordError(answer, "the groups are %s; expected %s".formatted(actualGroups, expectedGroups));
        }
    }

    private static Optional<String> findRankingError(RunEvent.Query answer, StoreShard shard) {
        Ranking ranking = requireNonNull(answer.ranking());
        int storeId = answer.query().storeId();
        Map<Long, SalesTotal> tiedGroups = decodeGroups(ranking.tiedRows());
        if (ranking.rowCount() > SalesQuery.ROW_LIMIT
                || !ranking.isOrdered()
                || tiedGroups.size() != ranking.tiedRows().length / VALUES_PER_ROW) {
            return Optional.of("rowCount=%d exceeds the limit, the rows are out of order, or a product repeats"
                    .formatted(ranking.rowCount()));
        }
        for (Map.Entry<Long, SalesTotal> group : tiedGroups.entrySet()) {
            int rank = Math.toIntExact(group.getKey());
            SalesTotal expected = rank < 0 ? SalesTotal.ZERO : shard.getProductTotal(storeId, rank);
            if (!group.getValue().equals(expected) || expected.rowCount() == 0) {
                return Optional.of("productRank=%d has %s; expected %s".formatted(rank, group.getValue(), expected));
            }
        }
        Ranking expected = shard.summarizeProductsAbove(storeId, ranking.getCutoffCents());
        int actualCount = ranking.rowCount() - tiedGroups.size();
        return actualCount == expected.rowCount() && ranking.digest() == expected.digest()
                ? Optional.empty()
                : Optional.of("%d products have more than amountCents=%d, with digest=%x; expected %d, with digest=%x"
                        .formatted(
                                actualCount,
                                ranking.getCutoffCents(),
                                ranking.digest(),
                                expected.rowCount(),
                                expected.digest()));
    }

    private static Map<Long, SalesTotal> decodeGroups(long[] rows) {
        Map<Long, SalesTotal> groups = new HashMap<>();
        for (int offset = 0; offset < rows.length; offset += VALUES_PER_ROW) {
            groups.put(rows[offset], new SalesTotal(rows[offset + 1], rows[offset + 2]));
        }
        return groups;
    }

    private void recordError(RunEvent.Query answer, String error) {
        errors.add("%s at snapshot=%d: %s".formatted(answer.query(), answer.snapshot(), error));
    }
}
