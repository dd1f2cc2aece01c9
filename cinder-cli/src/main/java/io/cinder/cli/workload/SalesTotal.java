package io.cinder.cli.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;

/// `COUNT(*)` and `SUM(amount)` of some rows.
public record SalesTotal(long rowCount, long amountCents) {
    /// Reads the last two values of a result row of a [DashboardQuery].
    static SalesTotal parseRow(JsonNode row) {
        var amount = new BigDecimal(row.path(row.size() - 1).asText("0"));
        return new SalesTotal(
                row.path(row.size() - 2).asLong(), amount.movePointRight(2).longValueExact());
    }

    public BigDecimal getAmount() {
        return BigDecimal.valueOf(amountCents, 2);
    }

    boolean isAtMost(SalesTotal other) {
        return rowCount <= other.rowCount && amountCents <= other.amountCents;
    }
}
