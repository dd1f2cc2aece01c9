package io.cinder.coordinator.machine;

import io.cinder.protocol.coordinator.Command;
import java.util.List;
import java.util.UUID;

public final class FirstEntries {
    private FirstEntries() {}

    /// Returns the entry with which a release of `featureLevel` founds a cluster.
    public static byte[] encodeFirstEntry(int featureLevel) {
        return new CommandBatch(featureLevel, new UUID(7, 7), 0, 0, List.of(), 0, CommandBatch.NO_NONCE).encodeEntry();
    }

    /// Returns the first entry of a leader that starts from the state of `processor`.
    public static byte[] encodeNextEntry(CommandProcessor processor, Command<?> command) {
        EntryStamp stamp = processor.getStore().getStamp();
        return new CommandBatch(
                        processor.getStore().getFeatureLevel(),
                        null,
                        stamp.epochMillis(),
                        stamp.logTimeMillis(),
                        List.of(processor.encodeCommand(command)),
                        stamp.logIndex(),
                        CommandBatch.NO_NONCE)
                .encodeEntry();
    }
}
