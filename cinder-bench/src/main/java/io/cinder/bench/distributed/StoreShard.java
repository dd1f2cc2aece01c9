package io.cinder.bench.distributed;

import io.cinder.bench.workload.Products;
import io.cinder.bench.workload.ReceiptCursor;
import io.cinder.bench.workload.SalesTotal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The running totals of some stores, for the given queries. One thread uses it.
final class StoreShard {
    private static final int MINUTES_PER_DAY = 24 * 60;

    private final @Nullable Store[] storesById = new Store[ReceiptCursor.STORE_COUNT + 1];
    private final Totals categories = new Totals(Products.CATEGORIES.size());
    private final Map<Long, Map<Long, SalesTotal>> storeTotalsByReceiptId = new HashMap<>();

    private static final class Store {
        final Totals minutes = new Totals(MINUTES_PER_DAY);

        @Nullable
        Totals products;
    }

    /// The row count and the amount of a group are adjacent, so that adding a row touches one cache line.
    private record Totals(long[] values) {
        Totals(int groupCount) {
            this(new long[2 * groupCount]);
        }

        void addRows(int groupIndex, long rowCount, long amountCents) {
            values[2 * groupIndex] += rowCount;
            values[2 * groupIndex + 1] += amountCents;
        }

        SalesTotal getTotal(int groupIndex) {
            return new SalesTotal(values[2 * groupIndex], values[2 * groupIndex + 1]);
        }
    }

    StoreShard(int shardIndex, int shardCount, Set<SalesQuery> queries) {
        for (int storeId = 1 + shardIndex; storeId < storesById.length; storeId += shardCount) {
            storesById[storeId] = new Store();
        }
        for (SalesQuery query : queries) {
            if (query.kind() == QueryKind.RECEIPTS) {
                storeTotalsByReceiptId.put(query.receiptId(), new HashMap<>());
            } else if (query.kind() == QueryKind.TOP_PRODUCTS && hasStore(query.storeId())) {
                getStore(query.storeId()).products = new Totals(Products.COUNT);
            }
        }
    }

    boolean hasStore(int storeId) {
        return storesById[storeId] != null;
    }

    void addBatch(ReceiptCursor receipts, long rowCount) {
        long remainingRowCount = rowCount;
        while (remainingRowCount > 0) {
            int lineCount = (int) Math.min(receipts.advanceReceipt(), remainingRowCount);
            remainingRowCount -= lineCount;
            Store store = storesById[receipts.getStoreId()];
            if (store != null) {
                addReceipt(store, receipts, lineCount);
            }
        }
    }

    /// Returns this shard's part of the answer to any query but [QueryKind#TOP_PRODUCTS].
    Map<Long, SalesTotal> computeGroups(SalesQuery query) {
        Map<Long, SalesTotal> groups = new HashMap<>();
        switch (query.kind()) {
            case STORE_HOURS, STORE_MINUTE -> {
                Totals minutes = getStore(query.storeId()).minutes;
                for (int minute = query.startMinute(); minute < query.endMinute(); minute++) {
                    groups.merge(minute / 60L, minutes.getTotal(minute), SalesTotal::plus);
                }
            }
            case CATEGORIES, FULL_SCANS -> {
                for (int index = 0; index < Products.CATEGORIES.size(); index++) {
                    groups.put((long) index, categories.getTotal(index));
                }
            }
            case RECEIPTS -> groups.putAll(storeTotalsByReceiptId.getOrDefault(query.receiptId(), Map.of()));
            case TOP_PRODUCTS -> throw new IllegalArgumentException("A ranking has too many groups: " + query);
        }
        groups.values().removeIf(SalesTotal.ZERO::equals);
        return groups;
    }

    SalesTotal getProductTotal(int storeId, int productRank) {
        return getProducts(storeId).getTotal(productRank);
    }

    Ranking summarizeProductsAbove(int storeId, long amountCents) {
        long[] values = getProducts(storeId).values();
        int productCount = 0;
        long digest = 0;
        for (int index = 1; index < values.length; index += 2) {
            if (values[index] > amountCents) {
                productCount++;
                digest += Ranking.hashRow(index / 2, values[index - 1], values[index]);
            }
        }
        return new Ranking(productCount, true, digest, new long[0]);
    }

    private void addReceipt(Store store, ReceiptCursor receipts, int lineCount) {
        int minute = receipts.drawDetails().secondOfDay() / 60;
        long receiptCents = 0;
        for (int index = 0; index < lineCount; index++) {
            ReceiptCursor.Line line = receipts.drawLine();
            int amountCents = line.getAmountCents();
            receiptCents += amountCents;
            categories.addRows(Products.getCategoryIndex(Products.getSkuNumber(line.productRank())), 1, amountCents);
            if (store.products != null) {
                store.products.addRows(line.productRank(), 1, amountCents);
            }
        }
        store.minutes.addRows(minute, lineCount, receiptCents);
        Map<Long, SalesTotal> storeTotals = storeTotalsByReceiptId.get(receipts.getReceiptId());
        if (storeTotals != null) {
            storeTotals.merge((long) receipts.getStoreId(), new SalesTotal(lineCount, receiptCents), SalesTotal::plus);
        }
    }

    private Store getStore(int storeId) {
        return Objects.requireNonNull(storesById[storeId]);
    }

    private Totals getProducts(int storeId) {
        return Objects.requireNonNull(getStore(storeId).products);
    }
}
