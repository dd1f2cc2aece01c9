package io.cinder.format;

import java.util.List;

/// What one byte range of a file says about record boundaries, for each quote state in which the range might begin.
///
/// @param outcomes indexed by the state at the start of the range; state 0 is the start of a record
public record RangeSummary(List<Outcome> outcomes) {
    public static final long NO_BOUNDARY = -1;

    /// @param boundaryOffset the file offset of an early record boundary in the range, or [#NO_BOUNDARY]
    public record Outcome(int endState, long boundaryOffset) {}
}
