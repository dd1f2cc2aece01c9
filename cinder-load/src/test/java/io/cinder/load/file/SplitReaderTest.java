package io.cinder.load.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.load.TestRows;
import io.cinder.load.pipeline.TaskWorkspace;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitReaderTest {
    /// Its quoted fields contain lines that are valid records themselves.
    private static final String CSV =
            "id,day,note\n0,2027-01-01,\"gift\n9,2027-01-01,wrap\"\n1,2027-01-02,\"\"\"\n8,2027-01-01,\"\"\n\"\r\n2,2027-01-01,plain\n3,2027-01-01,\"\"";

    private static final String JSON = """
            {"id":0,"day":"2027-01-01","note":"}\\n{"}
            {"id":1,"day":"2027-01-02","extra":
            {"id":9,"day":"2027-01-01"}
            }
            {"id":2,"day":"2027-01-01"}
            {"id":3,"day":"2027-01-01"}""";

    @TempDir
    Path directory;

    private record Result(FileTaskResult.SplitLoaded split, List<EncodedSegment> segments) {}

    @ParameterizedTest
    @ValueSource(strings = {"csv_with_names", "json"})
    void readsEachRowOnceWhenFileIsSplitAtAnyByte(String format) throws IOException {
        InputFile file = writeFile(format.equals("json") ? JSON : CSV);
        for (long offset = 1; offset < file.source().sizeBytes(); offset++) {
            Result first = readSplit(new FileSplit(List.of(file), 0, offset), format, null);
            var rest = new FileSplit(List.of(file), offset, FileSplit.END_OF_FILE);
            Result guessed = readSplit(rest, format, null);
            Result second = guessed.split().startOffset() == first.split().endOffset()
                    ? guessed
                    : readSplit(rest, format, first.split().endOffset());

            assertThat(List.of(first, second))
                    .as("offset %d", offset)
                    .allMatch(result -> result.split().error() == null);
            assertThat(TestRows.readSortedIds(Stream.concat(first.segments().stream(), second.segments().stream())
                            .toList()))
                    .as("offset %d", offset)
                    .containsExactly(0, 1, 2, 3);
        }
    }

    @Test
    void reportsFileThatChangedAfterItsListing() throws IOException {
        InputFile file = writeFile(CSV);
        writeFile(CSV + "\n4,2027-01-01,late");
        assertThat(readSplit(new FileSplit(List.of(file), 0, FileSplit.END_OF_FILE), "csv_with_names", null)
                        .split()
                        .error()
                        .formatMessage(0))
                .contains("input.txt", "changed during the load");
    }

    @Test
    void evaluatesNowAtTheSubmission() throws IOException {
        var split = new FileSplit(List.of(writeFile(JSON)), 0, FileSplit.END_OF_FILE);

        Result result = readSplit(
                split, Map.of("format", "json", "skip_unknown_keys", "true", "where", "year(now()) = 1970"), null);

        assertThat(result.split().counters().loadedRowCount()).isEqualTo(4);
    }

    @Test
    void takesValueFromDirectoryOnlyForRowsWithoutIt() throws IOException {
        directory = Files.createDirectories(directory.resolve("day=08/note=a%20b"));
        var split = new FileSplit(List.of(writeFile(JSON)), 0, FileSplit.END_OF_FILE);

        Result result =
                readSplit(split, Map.of("format", "json", "skip_unknown_keys", "true", "where", "note = 'a b'"), null);

        assertThat(TestRows.readSortedIds(result.segments())).containsExactly(1, 2, 3);
    }

    @Test
    void refusesRowThatNeedsInvalidValueOfDirectory() throws IOException {
        directory = Files.createDirectories(directory.resolve("day=08"));
        var split = new FileSplit(List.of(writeFile(JSON + "\n{\"id\":4}")), 0, FileSplit.END_OF_FILE);

        assertThat(readSplit(split, "json", null).split().error().formatMessage(0))
                .contains("lacks column day", "directory day=08");
    }

    @Test
    void readsHiveDefaultPartitionAsNull() throws IOException {
        directory = Files.createDirectory(directory.resolve("note=__HIVE_DEFAULT_PARTITION__"));
        var split = new FileSplit(List.of(writeFile("1,2027-01-01\n")), 0, FileSplit.END_OF_FILE);

        Result result = readSplit(split, Map.of("columns_from_path", "note", "where", "note IS NULL"), null);

        assertThat(result.split().counters().loadedRowCount()).isOne();
    }

    private InputFile writeFile(String contents) throws IOException {
        Path path = Files.writeString(directory.resolve("input.txt"), contents);
        return new InputFile(
                new LocalFileSource(directory).listFiles("file://" + path, 1).getFirst(), 0, true);
    }

    private Result readSplit(FileSplit split, String format, Long recordOffset) {
        return readSplit(split, Map.of("format", format, "skip_unknown_keys", "true"), recordOffset);
    }

    private Result readSplit(FileSplit split, Map<String, String> options, Long recordOffset) {
        var spec = new FileLoadSpec(List.of(options), Map.of(), 0, 1, null);
        var task = new FileTask.LoadSplit(
                new TransactionId(1), TestRows.TABLE, spec, split, Instant.EPOCH, recordOffset, null, null, List.of());
        List<EncodedSegment> segments = new ArrayList<>();
        var workspace = new TaskWorkspace(16);
        try (var reader = new SplitReader(
                task,
                new LocalFileSource(directory),
                new Simulation(1).addProcess("node").getEnvironment(),
                1)) {
            while (reader.hasRemaining()) {
                segments.addAll(reader.readSegments(workspace));
            }
            return new Result(reader.createResult(1, List.of(), List.of(), List.of(), List.of()), segments);
        }
    }
}
