package io.cinder.core.id;

/// Identifies one attempt at a load. An allocated ID that is not open is closed forever.
public record TransactionId(long value) implements Comparable<TransactionId> {
    @Override
    public int compareTo(TransactionId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
