package io.cinder.storage.key;

import io.cinder.core.batch.LongVector;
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

    void copySequence(RowRank source) {
        setValues(source.hasSequence, source.sequence, version, position);
    }

    void writeSequence(LongVector target, int row) {
        target.getValues()[row] = sequence;
        if (!hasSequence) {
            target.setNull(row);
        }
    }

    long getPosition() {
        return position;
    }

    long getVersion() {
        return version;
    }

    /// The row of a `DELETE` or `UPDATE` follows those of the version that it has read; see [ReplaceColumns].
    private long getRankedVersion() {
        return position < 0 ? Math.min(-position, version) : version;
    }

    static int compareRanks(RowRank left, RowRank right) {
        if (left.hasSequence != right.hasSequence) {
            return Boolean.compare(left.hasSequence, right.hasSequence);
        }
        if (left.sequence != right.sequence) {
            return Long.compare(left.sequence, right.sequence);
        }
        if (left.getRankedVersion() != right.getRankedVersion()) {
            return Long.compare(left.getRankedVersion(), right.getRankedVersion());
        }
        if (left.position < 0 != right.position < 0) {
            return left.position < 0 ? 1 : -1;
        }
        return left.version != right.version
                ? Long.compare(left.version, right.version)
                : Long.compare(left.position, right.position);
    }
}
