package io.cinder.bench.workload;

import static io.cinder.bench.workload.SalesRowWriter.encodeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.bench.workload.SalesRowWriter.ShortText;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Generates batches of point-of-sale rows, with Zipf-distributed stores and products. Thread-safe.
///
/// Consecutive batches come from eight sources in turn, as from concurrent gateways. Each source has its own
/// ascending receipt IDs and clock. A batch depends only on the seed and its index, so threads generate in parallel.
public final class SalesGenerator {
    private static final int SOURCE_COUNT = 8;
    private static final ShortText[] CATEGORIES =
            Products.CATEGORIES.stream().map(SalesRowWriter::encodeText).toArray(ShortText[]::new);
    private static final ShortText[] PAYMENT_TYPES = Stream.of("card", "card", "card", "cash", "mobile", "gift_card")
            .map(SalesRowWriter::encodeText)
            .toArray(ShortText[]::new);
    private static final ShortText SKU_PREFIX = encodeText(Products.SKU_PREFIX);
    private static final ShortText PROMOTION_PREFIX = encodeText("PROMO");
    private static final LocalDate LAST_SALE_DATE = LocalDate.of(2027, 1, 8);

    private final BodyFormat format;
    private final int batchBytes;
    private final double sizeSpread;
    private final long[] firstReceiptIds;
    private final long firstBatchSeed;
    private final boolean isPartitioned;
    private final ShortText[] saleDates;
    private final ZipfSampler days;

    /// Native buffers reach a socket without a copy. There are as many as were ever in use at once.
    private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();

    public record ReceiptSample(long id, long rowCount) {}

    /// @param batchBytes a batch ends with the first row that reaches this size
    public SalesGenerator(long seed, BodyFormat format, int batchBytes) {
        this(seed, format, batchBytes, 1, 0);
    }

    /// @param sizeSpread sizes are log-uniform from `batchBytes / sizeSpread` to `batchBytes`
    /// @param dayCount the day partitions of the table; 0 if it is not partitioned
    SalesGenerator(long seed, BodyFormat format, int batchBytes, double sizeSpread, int dayCount) {
        this(seed, format, batchBytes, sizeSpread, dayCount, LAST_SALE_DATE);
    }

    private SalesGenerator(
            long seed, BodyFormat format, int batchBytes, double sizeSpread, int dayCount, LocalDate lastSaleDate) {
        isPartitioned = dayCount > 0;
        saleDates = IntStream.range(0, Math.max(1, dayCount))
                .mapToObj(
                        dayIndex -> encodeText(lastSaleDate.minusDays(dayIndex).toString()))
                .toArray(ShortText[]::new);
        days = new ZipfSampler(saleDates.length);
        this.sizeSpread = sizeSpread;
        this.format = format;
        this.batchBytes = batchBytes;
        var random = new SplittableRandom(seed);
        firstReceiptIds =
                random.longs(SOURCE_COUNT, 100_000_000_000L, 900_000_000_000L).toArray();
        firstBatchSeed = random.nextLong();
    }

    /// Returns a generator of CSV batches with the sales of `saleDate`.
    public static SalesGenerator createForDay(long seed, int batchBytes, double sizeSpread, LocalDate saleDate) {
        return new SalesGenerator(seed, BodyFormat.CSV, batchBytes, sizeSpread, 0, saleDate);
    }

    /// Returns the values of the rows of [#generateBatch], and of further ones.
    public ReceiptCursor openCursor(long batchIndex) {
        return openCursor(batchIndex, isPartitioned ? days::drawRank : _ -> 0);
    }

    public SalesBatch generateBatch(long batchIndex) {
        ByteBuffer reused = freeBuffers.poll();
        ByteBuffer body =
                reused != null ? reused.clear() : ByteBuffer.allocateDirect(batchBytes + SalesRowWriter.MAX_ROW_BYTES);
        var totals = new BatchTotals();
        writeBatch(batchIndex, body, totals);
        return new SalesBatch(batchIndex, body.flip(), totals, freeBuffers::add);
    }

    /// Returns a batch of `sizeBytes` with the sales of the last day.
    public SalesBatch generateLiveBatch(long batchIndex, int sizeBytes) {
        return generateSizedBatch(batchIndex, sizeBytes, _ -> 0);
    }

    /// Returns a batch of `sizeBytes` with the sales of all days, of which recent ones are the most frequent.
    public SalesBatch generateLateBatch(long batchIndex, int sizeBytes) {
        return generateSizedBatch(batchIndex, sizeBytes, days::drawRank);
    }

    /// @param dayIndex counts back from the last day
    public static String formatSaleDate(int dayIndex) {
        return LAST_SALE_DATE.minusDays(dayIndex).toString();
    }

    /// Returns the first receipt of each source among the first `batchCount` batches. No later batch has its ID.
    public List<ReceiptSample> sampleReceipts(long batchCount) {
        return IntStream.range(0, (int) Math.min(batchCount, SOURCE_COUNT))
                .mapToObj(source -> {
                    try (SalesBatch batch = generateBatch(source)) {
                        long id = firstReceiptIds[source];
                        return new ReceiptSample(
                                id,
                                Pattern.compile(Long.toString(id))
                                        .matcher(UTF_8.decode(batch.getBody()))
                                        .results()
                                        .count());
                    }
                })
                .toList();
    }

    /// Returns one batch with the rows of the first `batchCount` batches.
    public SalesBatch concatenateBatches(int batchCount) {
        ByteBuffer body =
                ByteBuffer.allocateDirect(Math.multiplyExact(batchCount, batchBytes + SalesRowWriter.MAX_ROW_BYTES));
        var totals = new BatchTotals();
        IntStream.range(0, batchCount).forEach(batchIndex -> writeBatch(batchIndex, body, totals));
        return new SalesBatch(0, body.flip(), totals, freeBuffers::add);
    }

    private SalesBatch generateSizedBatch(long batchIndex, int sizeBytes, ToIntFunction<SplittableRandom> drawDay) {
        ByteBuffer body = ByteBuffer.allocateDirect(sizeBytes + SalesRowWriter.MAX_ROW_BYTES);
        var totals = new BatchTotals();
        writeRows(openCursor(batchIndex, drawDay), sizeBytes, body, totals);
        return new SalesBatch(batchIndex, body.flip(), totals, _ -> {});
    }

    private ReceiptCursor openCursor(long batchIndex, ToIntFunction<SplittableRandom> drawDay) {
        long firstReceiptId = firstReceiptIds[(int) (batchIndex % SOURCE_COUNT)]
                + batchIndex / SOURCE_COUNT * Math.ceilDiv(batchBytes, format.getMeanReceiptBytes());
        return new ReceiptCursor(new SplittableRandom(firstBatchSeed + batchIndex).split(), firstReceiptId, drawDay);
    }

    private void writeBatch(long batchIndex, ByteBuffer body, BatchTotals totals) {
        double sizeExponent = new SplittableRandom(~firstBatchSeed + batchIndex).nextDouble();
        int sizeBytes = (int) Math.ceil(batchBytes / Math.pow(sizeSpread, sizeExponent));
        writeRows(openCursor(batchIndex), sizeBytes, body, totals);
    }

    private void writeRows(ReceiptCursor receipts, int sizeBytes, ByteBuffer body, BatchTotals totals) {
        var writer = new SalesRowWriter(body, format);
        int endPosition = body.position() + sizeBytes;
        while (writer.getPosition() < endPosition) {
            int lineCount = receipts.advanceReceipt();
            ReceiptCursor.Details receipt = receipts.drawDetails();
            for (int lineNumber = 1; lineNumber <= lineCount && writer.getPosition() < endPosition; lineNumber++) {
                writeRow(receipts, receipt, lineNumber, writer, totals);
            }
        }
        writer.flush();
    }

    private void writeRow(
            ReceiptCursor receipts,
            ReceiptCursor.Details receipt,
            int lineNumber,
            SalesRowWriter writer,
            BatchTotals totals) {
        ReceiptCursor.Line line = receipts.drawLine();
        int storeId = receipts.getStoreId();
        int skuNumber = Products.getSkuNumber(line.productRank());
        int categoryIndex = Products.getCategoryIndex(skuNumber);
        int priceCents = Products.getPriceCents(skuNumber);
        int quantity = line.quantity();
        totals.addRow(storeId, line.productRank(), categoryIndex, priceCents * quantity);
        if (isPartitioned) {
            totals.getDay(receipt.dayIndex()).addRow(storeId, line.productRank(), categoryIndex, priceCents * quantity);
        }

        writer.startField().putNumber(storeId);
        writer.startField()
                .putQuote()
                .putText(SKU_PREFIX)
                .putDigits(skuNumber, Products.SKU_DIGIT_COUNT)
                .putQuote();
        writeDateTime(saleDates[receipt.dayIndex()], receipt.secondOfDay(), writer.startField());
        writer.startField().putString(saleDates[receipt.dayIndex()]);
        writer.startField().putNumber(receipts.getReceiptId());
        writer.startField().putNumber(lineNumber);
        writer.startField().putNumber(receipt.registerId());
        writer.startField().putString(CATEGORIES[categoryIndex]);
        writer.startField().putNumber(quantity);
        writer.startField().putCents(priceCents);
        writer.startField().putCents(priceCents * quantity);
        writer.startField().putString(PAYMENT_TYPES[receipt.paymentTypeIndex()]);
        if (receipt.customerId() == ReceiptCursor.UNKNOWN_CUSTOMER) {
            writer.startField().putNull();
        } else {
            writer.startField().putNumber(receipt.customerId());
        }
        if (line.promotionNumber() != ReceiptCursor.NO_PROMOTION) {
            writer.startField()
                    .putQuote()
                    .putText(PROMOTION_PREFIX)
                    .putDigits(line.promotionNumber(), 3)
                    .putQuote();
        } else {
            writer.startField().putNull();
        }
        writer.endRow();
    }

    private static void writeDateTime(ShortText date, int secondOfDay, SalesRowWriter writer) {
        writer.putQuote().putText(date).putCharacter(' ');
        writer.putDigits(secondOfDay / 3600, 2).putCharacter(':');
        writer.putDigits(secondOfDay / 60 % 60, 2).putCharacter(':');
        writer.putDigits(secondOfDay % 60, 2).putQuote();
    }
}
