package io.cinder.core.id;

/// Identifies one bucket of one partition.
public record TabletId(long value) implements Comparable<TabletId> {
    @Override
    public int compareTo(TabletId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
