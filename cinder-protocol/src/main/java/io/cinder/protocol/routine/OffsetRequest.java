package io.cinder.protocol.routine;

import java.util.Map;

/// The start that a statement asks for, resolved against the broker.
///
/// @param defaultOffsets apply only where no offset is stored
/// @param explicitOffsets replace stored offsets
/// @param force allows a replacement that skips or repeats records
public record OffsetRequest(
        String topicId,
        int partitionCount,
        Map<Integer, Long> defaultOffsets,
        Map<Integer, Long> explicitOffsets,
        boolean force) {}
