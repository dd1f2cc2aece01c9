package io.cinder.coordinator.machine;

import java.util.List;
import java.util.UUID;

public final class FirstEntries {
    private FirstEntries() {}

    /// Returns the entry with which a release of `featureLevel` founds a cluster.
    public static byte[] encodeFirstEntry(int featureLevel) {
        return new CommandBatch(featureLevel, new UUID(7, 7), 0, 0, List.of(), 0, CommandBatch.NO_NONCE).encodeEntry();
    }
}
