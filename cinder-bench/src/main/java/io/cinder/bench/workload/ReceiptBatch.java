package io.cinder.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.StringJoiner;

/// The same receipts as nested JSON, and as flat JSON for each of their two tables.
public record ReceiptBatch(ByteBuffer nested, ByteBuffer headers, ByteBuffer lines, int lineCount, long amountCents) {
    /// The columns that both tables start with.
    public static final String PARENT_KEYS = "store_id, receipt_id, sold_at";

    private static final String KEY_COLUMNS =
            "store_id INT NOT NULL, receipt_id BIGINT NOT NULL, sold_at DATETIME NOT NULL";
    public static final String HEADER_COLUMNS =
            KEY_COLUMNS + ", register_id SMALLINT NOT NULL, customer_id BIGINT, total DECIMAL(12,2) NOT NULL";
    public static final String LINE_COLUMNS = KEY_COLUMNS
            + ", line_no SMALLINT NOT NULL, sku VARCHAR(16) NOT NULL, category VARCHAR(24) NOT NULL, quantity INT NOT NULL, amount DECIMAL(12,2) NOT NULL, promo_code VARCHAR(16)";

    public static ReceiptBatch generateBatch(ReceiptCursor cursor, int receiptCount) {
        var nested = new StringBuilder();
        var headers = new StringBuilder();
        var lines = new StringBuilder();
        int totalLineCount = 0;
        long amountCents = 0;
        for (int index = 0; index < receiptCount; index++) {
            int lineCount = cursor.advanceReceipt();
            ReceiptCursor.Details details = cursor.drawDetails();
            String keys = "{\"store_id\":%d,\"receipt_id\":%d,\"sold_at\":\"2027-01-08 %s\""
                    .formatted(
                            cursor.getStoreId(),
                            cursor.getReceiptId(),
                            DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofSecondOfDay(details.secondOfDay())));
            var elements = new StringJoiner(",");
            long totalCents = 0;
            for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
                ReceiptCursor.Line line = cursor.drawLine();
                String members = formatMembers(line);
                elements.add("{" + members);
                lines.append(keys + ",\"line_no\":" + lineIndex + "," + members + "\n");
                totalCents += line.getAmountCents();
            }
            String header = "%s,\"register_id\":%d,\"customer_id\":%s,\"total\":%s"
                    .formatted(
                            keys,
                            details.registerId(),
                            details.customerId() == ReceiptCursor.UNKNOWN_CUSTOMER ? "null" : details.customerId(),
                            BigDecimal.valueOf(totalCents, 2));
            headers.append(header + "}\n");
            nested.append(header + ",\"lines\":[" + elements + "]}\n");
            totalLineCount += lineCount;
            amountCents += totalCents;
        }
        return new ReceiptBatch(copyText(nested), copyText(headers), copyText(lines), totalLineCount, amountCents);
    }

    /// Includes the closing brace.
    private static String formatMembers(ReceiptCursor.Line line) {
        int skuNumber = Products.getSkuNumber(line.productRank());
        return "\"sku\":\"" + Products.SKU_PREFIX
                + Strings.padStart(Integer.toString(skuNumber), Products.SKU_DIGIT_COUNT, '0')
                + "\",\"category\":\"" + Products.CATEGORIES.get(Products.getCategoryIndex(skuNumber))
                + "\",\"quantity\":" + line.quantity()
                + ",\"amount\":" + BigDecimal.valueOf(line.getAmountCents(), 2)
                + ",\"promo_code\":"
                + (line.promotionNumber() == ReceiptCursor.NO_PROMOTION
                        ? "null"
                        : "\"PROMO" + line.promotionNumber() + "\"")
                + "}";
    }

    /// A native buffer reaches a socket without a copy.
    private static ByteBuffer copyText(CharSequence text) {
        byte[] bytes = text.toString().getBytes(UTF_8);
        return ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
    }
}
