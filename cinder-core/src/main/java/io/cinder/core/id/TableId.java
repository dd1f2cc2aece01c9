package io.cinder.core.id;

/// Identifies a table.
public record TableId(long value) implements Comparable<TableId> {
    @Override
    public int compareTo(TableId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
