package io.cinder.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.tools.support.JsonText;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/// The events of one client, as gzip-compressed lines of JSON. Thread-safe.
final class RunLog implements Closeable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final long originNanos = System.nanoTime();
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final OutputStream output;

    RunLog(Path path) throws IOException {
        output = new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES);
    }

    /// The events of a client that was killed, or is still running, end with a [RunEvent.Failure].
    static List<RunEvent> readEvents(Path path) {
        List<RunEvent> events = new ArrayList<>();
        try (var input = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES), UTF_8))) {
            for (String line; (line = input.readLine()) != null; ) {
                events.add(JsonText.parseValue(line, RunEvent.class));
            }
        } catch (IOException failure) {
            if (!(failure instanceof EOFException) || events.isEmpty()) {
                throw new UncheckedIOException("Cannot read the log of a client from path=" + path, failure);
            }
            events.add(new RunEvent.Failure("The log at path=%s is incomplete".formatted(path)));
        }
        return events;
    }

    /// Converts a `System.nanoTime` value to the time of an event.
    long toMicros(long nanoTime) {
        return originMicros + (nanoTime - originNanos) / 1_000;
    }

    long toNanoTime(Instant time) {
        return originNanos + 1_000 * (ChronoUnit.MICROS.between(Instant.EPOCH, time) - originMicros);
    }

    void appendEvent(RunEvent event) {
        byte[] line = (JsonText.formatLine(event) + "\n").getBytes(UTF_8);
        try {
            output.write(line);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
