package io.cinder.core.id;

/// Identifies one assignment of a tablet to a node. A tablet that returns to a node gets a new ID.
public record ReplicaId(long value) implements Comparable<ReplicaId> {
    @Override
    public int compareTo(ReplicaId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
