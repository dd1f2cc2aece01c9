package io.cinder.coordinator.usage;

/// What replicas demand of a node.
///
/// @param writeBytesPerSecond the recent growth of `sizeBytes` through loads
public record Usage(long sizeBytes, double writeBytesPerSecond) {
    public static final Usage NONE = new Usage(0, 0);

    public Usage add(Usage other) {
        return new Usage(sizeBytes + other.sizeBytes, writeBytesPerSecond + other.writeBytesPerSecond);
    }

    public Usage negate() {
        return new Usage(-sizeBytes, -writeBytesPerSecond);
    }
}
