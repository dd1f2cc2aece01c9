package io.cinder.format;

import java.util.ArrayList;
import java.util.List;

/// What one byte range of a file says about record boundaries, for each quote state in which the range might begin.
/// Ranges can be summarized independently, on different nodes; [#findSplitOffsets] then resolves the true states.
///
/// @param outcomes indexed by the state at the start of the range; state 0 is the start of a record
public record RangeSummary(List<Outcome> outcomes) {
    public static final long NO_BOUNDARY = -1;

    /// @param boundaryOffset the file offset of an early record boundary in the range, or [#NO_BOUNDARY]
    public record Outcome(int endState, long boundaryOffset) {}

    /// Returns the ascending file offsets of at most one record boundary per range.
    ///
    /// @param summaries of consecutive ranges, the first of which starts at [SplittableInput#getDataOffset]
    public static List<Long> findSplitOffsets(List<RangeSummary> summaries) {
        List<Long> offsets = new ArrayList<>();
        int state = 0;
        for (RangeSummary summary : summaries) {
            Outcome outcome = summary.outcomes.get(state);
            if (outcome.boundaryOffset != NO_BOUNDARY) {
                offsets.add(outcome.boundaryOffset);
            }
            state = outcome.endState;
        }
        return offsets;
    }
}
