package io.cinder.storage.key;

/// Orders the rows of one key: by sequence, with NULL lowest, then by version, then by position in the load. Mutable,
/// so that no row allocates.
final class RowRank {
    private boolean hasSequence;
    private long sequence;
    private long version;
    private long position;

    void setValues(boolean hasSequence, long sequence, long version, long position) {
        this.hasSequence = hasSequence;
        this.sequence = hasSequence ? sequence : 0;
        this.version = version;
        this.position = position;
    }

    void copyFrom(RowRank source) {
        setValues(source.hasSequence, source.sequence, source.version, source.position);
    }

    long getVersion() {
        return version;
    }

    static int compareRanks(RowRank left, RowRank right) {
        if (left.hasSequence != right.hasSequence) {
            return Boolean.compare(left.hasSequence, right.hasSequence);
        }
        if (left.sequence != right.sequence) {
            return Long.compare(left.sequence, right.sequence);
        }
        return left.version != right.version
                ? Long.compare(left.version, right.version)
                : Long.compare(left.position, right.position);
    }
}
