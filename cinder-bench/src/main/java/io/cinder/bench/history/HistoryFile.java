package io.cinder.bench.history;

import io.cinder.tools.support.JsonText;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// Appends events to a file, one JSON object per line. Thread-safe.
public final class HistoryFile implements Closeable {
    private final long originNanos = System.nanoTime();
    private final Writer writer;

    public HistoryFile(Path path) throws IOException {
        writer = Files.newBufferedWriter(path);
    }

    public static List<HistoryEvent> readEvents(Path path) {
        try (Stream<String> lines = Files.lines(path)) {
            return lines.map(line -> JsonText.parseValue(line, HistoryEvent.class))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public long getOriginNanos() {
        return originNanos;
    }

    /// Converts two `System.nanoTime` values.
    public Interval toInterval(long startNanos, long endNanos) {
        return new Interval(startNanos - originNanos, endNanos - originNanos);
    }

    public void appendEvent(HistoryEvent event) {
        try {
            writer.write(JsonText.formatLine(event) + "\n");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
