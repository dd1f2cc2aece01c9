package io.cinder.tests.compatibility;

import io.cinder.client.Push;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What each database of a [ClusterArchive] holds. Existing archives depend on these values, so they never change.
final class ArchivedContents {
    /// The coordinators have this database in their RocksDB checkpoint.
    static final String CHECKPOINTED_DATABASE = "checkpointed";

    /// The coordinators have this database only as log entries.
    static final String LOGGED_DATABASE = "logged";

    /// Each database has a user of the same name, who may only read its table `items`.
    static final String USER_PASSWORD = "archived-password";

    /// More than the segments that an idle replica keeps.
    static final int MERGED_BATCH_COUNT = 24;

    static final int COMMITTED_BATCH_COUNT = MERGED_BATCH_COUNT + 2;
    static final int PREPARED_BATCH_INDEX = COMMITTED_BATCH_COUNT;
    static final int BATCH_ROW_COUNT = 12;
    static final int KAFKA_RECORD_COUNT = 5;
    static final String FILE_LOAD_LABEL = "file-load";

    private ArchivedContents() {}

    static Push createPush(String database, int batchIndex) {
        return Push.ofText(database, "items", formatLabel(batchIndex), formatBatch(batchIndex));
    }

    static String formatLabel(int batchIndex) {
        return "batch-" + batchIndex;
    }

    static String formatBatch(int batchIndex) {
        return IntStream.range(batchIndex * BATCH_ROW_COUNT, (batchIndex + 1) * BATCH_ROW_COUNT)
                .mapToObj(id -> String.join(",", formatValues(id, "\\N")) + "\n")
                .collect(Collectors.joining());
    }

    /// Returns the values of a row of `items`, in the text that a query returns.
    static List<String> formatValues(int id, String nullText) {
        String date = "2027-01-0" + (1 + id % 2);
        return Stream.of(
                        id,
                        formatSku(id),
                        date,
                        date + " 10:00:00." + (100_001 + 10 * id),
                        id % 3 == 0,
                        id % 100 - 50,
                        -id,
                        id % 5 == 0 ? nullText : id * 1_000_000_007L,
                        id + ".5",
                        id + ".25",
                        id + ".99",
                        "-1234567890123456789012" + id + ".0000000001",
                        "c" + id % 7,
                        id + " is the number of this café receipt")
                .map(String::valueOf)
                .toList();
    }

    static String formatSku(int id) {
        return "SKU" + (1_000 + id % 50);
    }
}
