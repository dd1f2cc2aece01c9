package io.cinder.bench.workload;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The columns of the sales table, in order.
public enum SalesColumn {
    STORE_ID("INT NOT NULL"),
    SKU("VARCHAR(16) NOT NULL"),
    SOLD_AT("DATETIME NOT NULL"),
    SALE_DATE("DATE NOT NULL"),
    RECEIPT_ID("BIGINT NOT NULL"),
    LINE_NO("SMALLINT NOT NULL"),
    REGISTER_ID("SMALLINT NOT NULL"),
    CATEGORY("VARCHAR(24) NOT NULL"),
    QUANTITY("INT NOT NULL"),
    UNIT_PRICE("DECIMAL(10,2) NOT NULL"),
    AMOUNT("DECIMAL(12,2) NOT NULL"),
    PAYMENT_TYPE("VARCHAR(12) NOT NULL"),
    CUSTOMER_ID("BIGINT"),
    PROMO_CODE("VARCHAR(16)");

    private final String sqlType;

    SalesColumn(String sqlType) {
        this.sqlType = sqlType;
    }

    static String formatDefinitions() {
        return Stream.of(values())
                .map(column -> column.getColumnName() + " " + column.sqlType)
                .collect(Collectors.joining(", "));
    }

    public String getSqlType() {
        return sqlType;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
