package io.cinder.core.id;

/// Identifies a partition. Truncation and overwrite give the same key a new ID.
public record PartitionId(long value) implements Comparable<PartitionId> {
    @Override
    public int compareTo(PartitionId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
