package io.cinder.core.id;

import org.jspecify.annotations.Nullable;

/// Identifies one bucket of one partition.
public record TabletId(long value) implements Comparable<TabletId> {
    @Override
    public int compareTo(TabletId other) {
        return Long.compare(value, other.value);
    }

    // The generated methods call through method handles, and a push looks up each of its tablets many times.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TabletId id && value == id.value;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
