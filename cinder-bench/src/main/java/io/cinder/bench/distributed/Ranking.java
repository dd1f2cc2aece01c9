package io.cinder.bench.distributed;

import static io.cinder.bench.distributed.SalesQuery.VALUES_PER_ROW;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/// An answer to [QueryKind#TOP_PRODUCTS], in a twentieth of the size of its rows.
///
/// Products with equal amounts may come in any order, and any of them may be cut off. So a full answer keeps the rows
/// that have its lowest amount, and the digest covers only the others.
///
/// @param digest the sum of [#hashRow] over the rows that are not in `tiedRows`
/// @param tiedRows see [SalesQuery#encodeRows]
record Ranking(int rowCount, boolean isOrdered, long digest, long[] tiedRows) {
    /// @param rows see [SalesQuery#encodeRows]
    static Ranking summarizeRows(long[] rows) {
        int rowCount = rows.length / VALUES_PER_ROW;
        int tieOffset = rows.length;
        while (rowCount >= SalesQuery.ROW_LIMIT && tieOffset > 0 && rows[tieOffset - 1] == rows[rows.length - 1]) {
            tieOffset -= VALUES_PER_ROW;
        }
        boolean isOrdered = true;
        long digest = 0;
        for (int offset = 0; offset < rows.length; offset += VALUES_PER_ROW) {
            isOrdered &= offset == 0 || rows[offset + 2] <= rows[offset - 1];
            digest += offset < tieOffset ? hashRow(rows[offset], rows[offset + 1], rows[offset + 2]) : 0;
        }
        return new Ranking(rowCount, isOrdered, digest, Arrays.copyOfRange(rows, tieOffset, rows.length));
    }

    static long hashRow(long productRank, long rowCount, long amountCents) {
        return Hashing.xxh3_64().hashLongLongLongToLong(productRank, rowCount, amountCents);
    }

    /// Returns the amount that no omitted product may exceed.
    long getCutoffCents() {
        return tiedRows.length == 0 ? 0 : tiedRows[tiedRows.length - 1];
    }
}
