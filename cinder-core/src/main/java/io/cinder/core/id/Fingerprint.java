package io.cinder.core.id;

/// A hash of a load's payload and of the options that determine its rows. It tells a retry from a label conflict.
public record Fingerprint(int algorithmVersion, long highBits, long lowBits) {
    /// For a transaction without a label or a payload. Algorithm versions start at 1.
    public static final Fingerprint NONE = new Fingerprint(0, 0, 0);
}
