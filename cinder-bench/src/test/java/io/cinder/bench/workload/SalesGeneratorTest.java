package io.cinder.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tools.support.JsonText;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SalesGeneratorTest {
    @Test
    void csvAndJsonHoldSameRowsAndMatchRecordedTotals() {
        SalesBatch json = new SalesGenerator(1, BodyFormat.JSON, 1_000_000).generateBatch(0);
        List<JsonNode> rows = getLines(json).stream()
                .map(line -> JsonText.parseValue(line, JsonNode.class))
                .toList();
        List<String> csvLines = getLines(new SalesGenerator(1, BodyFormat.CSV, 1_000_000).generateBatch(0));

        assertThat(csvLines.subList(0, rows.size()))
                .isEqualTo(rows.stream().map(SalesGeneratorTest::formatCsv).toList());
        long amountCents = rows.stream()
                .mapToLong(row -> Math.round(row.get("amount").asDouble() * 100))
                .sum();
        assertThat(json.getTotals().getContributions(DashboardQuery.GRAND_TOTAL))
                .containsExactly(new BatchTotals.Contribution(0, rows.size(), amountCents));
    }

    @Test
    void batchDependsOnlyOnSeedAndIndex() {
        var generator = new SalesGenerator(1, BodyFormat.CSV, 4_000);
        generator.generateBatch(3).close();
        List<String> lines = getLines(generator.generateBatch(9));
        assertThat(lines)
                .isEqualTo(getLines(new SalesGenerator(1, BodyFormat.CSV, 4_000).generateBatch(9)))
                .doesNotContainAnyElementsOf(getLines(generator.generateBatch(1)));
        assertThat(getLines(generator.concatenateBatches(10))).containsSequence(lines);
    }

    @ParameterizedTest
    @EnumSource
    void meanReceiptSizeMatchesFormat(BodyFormat format) {
        SalesBatch batch = new SalesGenerator(1, format, 5_000_000).generateBatch(0);
        assertThat(batch.getBody().remaining()).isBetween(5_000_000, 5_000_400);
        assertThat(6.5 * 5_000_000 / batch.getTotals().getRowCount() / format.getMeanReceiptBytes())
                .isBetween(0.98, 1.02);
    }

    @Test
    void ranksFollowZipfDistribution() {
        var sampler = new ZipfSampler(4_600);
        var random = new SplittableRandom(1);
        int[] counts = new int[4_600];
        IntStream.range(0, 2_000_000).forEach(_ -> counts[sampler.drawRank(random)]++);
        double harmonicNumber = 9.011;
        for (int rank : new int[] {0, 1, 9, 99}) {
            assertThat(counts[rank] * (rank + 1.0) * harmonicNumber / 2_000_000).isBetween(0.93, 1.07);
        }
    }

    private static List<String> getLines(SalesBatch batch) {
        return UTF_8.decode(batch.getBody()).toString().lines().toList();
    }

    private static String formatCsv(JsonNode row) {
        return row.valueStream()
                .map(value ->
                        value.isDouble() ? String.format(Locale.ROOT, "%.2f", value.asDouble()) : value.asText("\\N"))
                .collect(Collectors.joining(","));
    }
}
