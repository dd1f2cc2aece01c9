package io.cinder.coordinator.consensus;

/// The term and index of an entry. Of two logs, the one with the higher last position is more up to date.
record LogPosition(int term, long index) implements Comparable<LogPosition> {
    static final LogPosition ZERO = new LogPosition(0, 0);

    boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
