package io.cinder.protocol.routine;

import java.util.Map;

/// The start that a statement asks for, resolved against the broker.
///
/// @param defaultOffsets apply only where no offset is stored
/// @param explicitOffsets replace stored offsets
/// @param force allows a replacement that skips or repeats records
/// @param precedingRecords the last record before each partition's explicit offset, or else before its default offset
public record OffsetRequest(
        String topicId,
        int partitionCount,
        Map<Integer, Long> defaultOffsets,
        Map<Integer, Long> explicitOffsets,
        boolean force,
        Map<Integer, RecordChecksum> precedingRecords) {
    public OffsetRequest(
            String topicId,
            int partitionCount,
            Map<Integer, Long> defaultOffsets,
            Map<Integer, Long> explicitOffsets,
            boolean force) {
        this(topicId, partitionCount, defaultOffsets, explicitOffsets, force, Map.of());
    }
}
