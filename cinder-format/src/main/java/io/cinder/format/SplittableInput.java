package io.cinder.format;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/// Divides a CSV or JSON file into splits that different nodes parse, with exact boundaries.
///
/// 1. [#open] the head of the file, on each node that takes part.
/// 2. Cut the bytes from [#getDataOffset] on into ranges at any offsets.
/// 3. A [RangeScanner] finds where each range's first record starts, for each quote state that may precede it.
/// 4. Feed each split to its own [#createSplitter]. Lines count from the start of the split.
///
/// Thread-safe.
public final class SplittableInput {
    private final InputPlan plan;
    private final TextFormat.BoundaryFinder headFinder;
    private final int dataOffset;
    private final long headerLineCount;

    private SplittableInput(InputPlan plan, TextFormat.BoundaryFinder headFinder, InputChunk head) {
        this.plan = plan;
        this.headFinder = headFinder;
        dataOffset = head.records().start() - head.start();
        headerLineCount = new LineCounter(head).findLine(head.records().start()) - 1;
    }

    /// Returns whether files of `plan` can be split. Any other file must be read from its start by one reader.
    public static boolean isSupported(InputPlan plan) {
        InputOptions options = plan.getOptions();
        return !options.format().isContainer()
                && !options.needsDecoding()
                && !plan.getTextFormat().createBoundaryScanners().isEmpty();
    }

    /// Reads the byte order mark and the header lines from the first bytes of a file, in a padded buffer.
    ///
    /// @param last whether the file ends at `end`
    /// @return null if more of the file is needed
    public static @Nullable SplittableInput open(InputPlan plan, byte[] buffer, int start, int end, boolean last) {
        checkArgument(isSupported(plan), "Files cannot be split with options=%s", plan.getOptions());
        TextFormat.BoundaryFinder finder = plan.getTextFormat().createBoundaryFinder();
        InputChunk head = new RecordSplitter(plan, finder, true).cutChunk(buffer, start, end, last);
        return head != null && (last || head.end() > head.records().start())
                ? new SplittableInput(plan, finder, head)
                : null;
    }

    /// Returns the file offset of the first split.
    public int getDataOffset() {
        return dataOffset;
    }

    /// Returns the number of lines before the first split.
    public long getHeaderLineCount() {
        return headerLineCount;
    }

    public RangeScanner createRangeScanner(long rangeOffset) {
        return new RangeScanner(plan.getTextFormat().createBoundaryScanners(), rangeOffset);
    }

    public RecordSplitter createSplitter() {
        return new RecordSplitter(plan, headFinder.createSplitFinder(), false);
    }
}
