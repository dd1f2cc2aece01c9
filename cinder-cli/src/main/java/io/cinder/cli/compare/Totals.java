package io.cinder.cli.compare;

import io.cinder.cli.workload.DashboardQuery;
import java.math.BigDecimal;
import java.util.List;

/// What every engine must report after it has loaded a workload.
record Totals(long rowCount, long amountCents) {
    static final Totals ZERO = new Totals(0, 0);

    static Totals readTotals(Engine engine, String table) {
        List<String> row = engine.executeStatement(DashboardQuery.GRAND_TOTAL.formatSql(table))
                .getFirst();
        return new Totals(
                Long.parseLong(row.getFirst()),
                new BigDecimal(row.getLast()).movePointRight(2).longValueExact());
    }

    Totals add(Totals other) {
        return new Totals(rowCount + other.rowCount, amountCents + other.amountCents);
    }
}
