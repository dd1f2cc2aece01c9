package io.cinder.cli.command;

import io.cinder.format.InputChunk;
import io.cinder.format.InputOptions;
import io.cinder.format.RecordSplitter;
import io.cinder.format.csv.CsvBoundaries;
import io.cinder.format.csv.CsvSyntax;
import java.util.Arrays;

/// Finds the CSV records after the header, without their line endings. A record may span lines.
final class CsvRecordScanner implements RecordScanner {
    private final CsvSyntax syntax;
    private final Sink sink;
    private long headerRecordCount;

    /// Starts with the record that is not yet complete.
    private byte[] buffer = new byte[InputChunk.PADDING_BYTES];

    private int bufferedBytes;

    CsvRecordScanner(InputOptions options, Sink sink) {
        this.sink = sink;
        syntax = options.csvSyntax();
        headerRecordCount = (long) options.skippedLineCount() + options.headerLineCount();
    }

    @Override
    public void addBytes(byte[] bytes, int length) {
        int requiredBytes = bufferedBytes + length + InputChunk.PADDING_BYTES;
        if (requiredBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * requiredBytes);
        }
        System.arraycopy(bytes, 0, buffer, bufferedBytes, length);
        bufferedBytes += length;
        // The node refuses a longer record.
        scanRecords(bufferedBytes > RecordSplitter.MAX_INCOMPLETE_BYTES + length);
    }

    @Override
    public void finishInput() {
        scanRecords(true);
    }

    private void scanRecords(boolean isLast) {
        int end = CsvBoundaries.forEachRecord(syntax, buffer, bufferedBytes, isLast, this::addRecord);
        bufferedBytes -= end;
        System.arraycopy(buffer, end, buffer, 0, bufferedBytes);
    }

    private void addRecord(int start, int end) {
        if (headerRecordCount > 0) {
            headerRecordCount--;
            return;
        }
        byte[] delimiter = syntax.lineDelimiter();
        int delimiterStart = Math.max(start, end - delimiter.length);
        int textEnd = Arrays.equals(buffer, delimiterStart, end, delimiter, 0, delimiter.length) ? delimiterStart : end;
        for (int index = start; index < textEnd; index++) {
            byte value = buffer[index];
            if (value != '\n' && value != '\r') {
                sink.addByte(value);
            }
        }
        sink.endRecord();
    }
}
