package io.cinder.query.plan;

/// One column of a sort order.
public record OrderKey(int columnIndex, boolean descending, boolean nullsFirst) {
    @Override
    public String toString() {
        return "#" + columnIndex + (descending ? " DESC" : " ASC") + (nullsFirst ? " NULLS FIRST" : " NULLS LAST");
    }
}
