package io.cinder.protocol.fileload;

import java.util.ArrayList;
import java.util.List;

/// The input of one task: several whole files, or a byte range of one file. A range stands for the records from
/// the first record boundary after `startOffset` to the first one after `endOffset`.
public record FileSplit(List<InputFile> files, long startOffset, long endOffset) {
    /// The `endOffset` of a split that reads each file to its end.
    public static final long END_OF_FILE = Long.MAX_VALUE;

    /// Most files that cannot be split are compressed, and so hold several times their size.
    private static final int UNSPLITTABLE_WEIGHT = 4;

    /// Opening a file in an object store takes tens of milliseconds, whatever its size.
    private static final int MAX_FILE_COUNT = 256;

    /// The coordinator stores results by split index, so the plan for given arguments must never change.
    ///
    /// @param keepsFileOrder whether the indexes of the splits must follow the order of `files`, as for a key table
    public static List<FileSplit> planSplits(List<InputFile> files, long splitBytes, boolean keepsFileOrder) {
        List<FileSplit> splits = new ArrayList<>();
        List<InputFile> group = new ArrayList<>();
        long groupBytes = 0;
        for (InputFile file : files) {
            long sizeBytes = file.source().sizeBytes();
            boolean hasRanges = file.isSplittable() && sizeBytes > splitBytes;
            if (!group.isEmpty()
                    && ((hasRanges && keepsFileOrder) || group.getFirst().tableIndex() != file.tableIndex())) {
                splits.add(new FileSplit(group, 0, END_OF_FILE));
                group = new ArrayList<>();
                groupBytes = 0;
            }
            if (hasRanges) {
                long rangeBytes = Math.ceilDiv(sizeBytes, Math.ceilDiv(sizeBytes, splitBytes));
                for (long start = 0; start < sizeBytes; start += rangeBytes) {
                    splits.add(new FileSplit(
                            List.of(file), start, start + rangeBytes < sizeBytes ? start + rangeBytes : END_OF_FILE));
                }
                continue;
            }
            group.add(file);
            groupBytes += file.isSplittable() ? sizeBytes : UNSPLITTABLE_WEIGHT * sizeBytes;
            if (groupBytes >= splitBytes || group.size() == MAX_FILE_COUNT) {
                splits.add(new FileSplit(group, 0, END_OF_FILE));
                group = new ArrayList<>();
                groupBytes = 0;
            }
        }
        if (!group.isEmpty()) {
            splits.add(new FileSplit(group, 0, END_OF_FILE));
        }
        return splits;
    }

    /// Returns the [InputFile#tableIndex] that all its files have.
    public int getTableIndex() {
        return files.getFirst().tableIndex();
    }

    public long getSizeBytes() {
        return files.stream()
                .mapToLong(file -> Math.min(endOffset, file.source().sizeBytes()) - startOffset)
                .sum();
    }
}
