package io.cinder.tests.stress;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// A table within the documented limits that is extreme in some dimensions. It has the columns `id`, `day` and `note`,
/// and extra ones named `c0`, `c1` and so on.
///
/// @param addedColumnCount the columns that `ADD COLUMN` appends after half of the batches, and that no batch contains
/// @param commentLength of each extra or added column
/// @param noteCount the number of distinct values of `note` in a batch
/// @param rowCount of one batch
record TableShape(
        String name,
        int extraColumnCount,
        int addedColumnCount,
        int commentLength,
        int noteLength,
        int noteCount,
        int dayCount,
        int rowCount) {
    private static final List<String> COLUMN_TYPES = List.of("STRING", "BIGINT", "DECIMAL(30,2)", "INT");

    /// Returns one shape of each kind, with sizes between half and all of `scalePercent` of the largest ones.
    static List<TableShape> drawShapes(SplittableRandom random, int scalePercent) {
        IntFunction<Integer> drawSize = max -> Math.max(1, random.nextInt(max / 2, max + 1) * scalePercent / 100);
        return List.of(
                new TableShape("wide", drawSize.apply(6_000), 0, 0, 10, 100, 1, drawSize.apply(1_000)),
                new TableShape("repeated", 1, 0, 0, drawSize.apply(200_000), 3, drawSize.apply(20), 250),
                new TableShape(
                        "partitioned",
                        drawSize.apply(120),
                        0,
                        0,
                        500,
                        20,
                        drawSize.apply(1_900),
                        drawSize.apply(8_000)),
                new TableShape("extended", 1, drawSize.apply(3_000), 20, 4, 10, 1, drawSize.apply(300_000)),
                new TableShape(
                        "defined", 30, 30, drawSize.apply(40_000), 10, 10, drawSize.apply(600), drawSize.apply(1_200)),
                new TableShape("matched", 1, 0, 0, drawSize.apply(1_000_000), 30, 1, 30));
    }

    String formatCreateStatement(int bucketCount) {
        return """
                CREATE TABLE %s (id BIGINT NOT NULL, day DATE NOT NULL, note STRING, %s) DUPLICATE KEY (id)
                PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (id) BUCKETS %d""".formatted(name, joinColumns(0, extraColumnCount, this::formatDefinition), bucketCount);
    }

    String formatAddStatement() {
        return "ALTER TABLE %s ADD COLUMN (%s)"
                .formatted(
                        name,
                        joinColumns(extraColumnCount, extraColumnCount + addedColumnCount, this::formatDefinition));
    }

    /// Returns a DuckDB query for one batch. The IDs of all batches interleave, so that a merge must mix their rows.
    String formatBatchQuery(int batchIndex, int batchCount) {
        String extraValues = joinColumns(
                0,
                extraColumnCount,
                index -> "CAST(%s AS %s) c%d".formatted(index == 0 ? "i % 10" : "sparse", getType(index), index));
        return """
                SELECT i * %d + %d AS id, DATE '2020-01-01' + CAST(i %% %d AS INT) AS "day",
                  rpad(CAST(%d + i %% %d AS VARCHAR), %d, 'ab') note, %s
                FROM (SELECT i, CASE WHEN i %% 7 = 0 THEN i END sparse FROM range(%d) t(i))""".formatted(
                batchCount, batchIndex, dayCount, batchIndex * noteCount, noteCount, noteLength, extraValues, rowCount);
    }

    private String formatDefinition(int index) {
        String text = "d".repeat(commentLength);
        boolean hasDefault = index >= extraColumnCount && getType(index).equals("STRING");
        return "c%d %s%s COMMENT '%s'"
                .formatted(index, getType(index), hasDefault ? " DEFAULT 'not yet known'" : "", text);
    }

    private static String getType(int index) {
        return COLUMN_TYPES.get(index % COLUMN_TYPES.size());
    }

    private static String joinColumns(int startIndex, int endIndex, IntFunction<String> formatColumn) {
        return IntStream.range(startIndex, endIndex).mapToObj(formatColumn).collect(Collectors.joining(", "));
    }
}
