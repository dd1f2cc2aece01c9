package io.cinder.storage.log;

import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// What a starting node finds in the ranges of a segment log that its checkpoint does not cover.
///
/// @param unreadRanges the parts of those ranges without a log file. A missing file cannot be told from a number that
///     was never used, so each later start looks for it again.
public record RecoveredLog(List<LoggedSegment> segments, List<LogRange> unreadRanges) {
    /// Each start adds ranges, so the oldest are joined. That at worst replays a file twice, which is idempotent.
    private static final int MAX_UNREAD_RANGE_COUNT = 64;

    /// Reads the ascending `ranges`, and makes their files durable. It blocks.
    public static RecoveredLog readRanges(DataDirectory directory, List<LogRange> ranges) throws IOException {
        List<DataFile> logFiles = directory.getFileTable().getFiles().stream()
                .filter(file -> file.getKind() == FileKind.LOG)
                .toList();
        List<LoggedSegment> segments = new ArrayList<>();
        List<LogRange> unreadRanges = new ArrayList<>();
        for (LogRange range : ranges) {
            LogPosition start = range.start();
            for (DataFile file : logFiles) {
                if (range.containsFile(file.getNumber())) {
                    file.syncRecoveredContents();
                    int startOffset =
                            file.getNumber() == start.fileNumber() ? start.fileOffset() : LogFormat.HEADER_BYTES;
                    segments.addAll(LogFormat.readRecords(file, startOffset));
                    unreadRanges.add(new LogRange(start, file.getNumber()));
                    start = LogPosition.atStartOf(file.getNumber() + 1);
                }
            }
            unreadRanges.add(new LogRange(start, range.endFileNumber()));
        }
        unreadRanges.removeIf(LogRange::isEmpty);
        while (unreadRanges.size() > MAX_UNREAD_RANGE_COUNT) {
            LogPosition start = unreadRanges.removeFirst().start();
            unreadRanges.set(0, new LogRange(start, unreadRanges.getFirst().endFileNumber()));
        }
        return new RecoveredLog(segments, List.copyOf(unreadRanges));
    }
}
