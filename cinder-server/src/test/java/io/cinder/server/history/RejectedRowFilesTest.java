package io.cinder.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.format.RejectedRow;
import io.cinder.server.history.RejectedRowLog.Attempt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejectedRowFilesTest {
    @TempDir
    Path directory;

    @Test
    void keepsNewestAttemptOfNewestLabelsAcrossRestarts() throws IOException {
        try (var disk = LocalDisk.open(directory)) {
            var before = new RejectedRowFiles(disk, 2);
            before.writeAttempt(createAttempt("retried", 8));
            before.writeAttempt(createAttempt("oldest", 9));
            before.writeAttempt(createAttempt("retried", 10));
            before.writeAttempt(createAttempt("retried", 10));

            var after = new RejectedRowFiles(disk, 2);
            after.writeAttempt(createAttempt("newest", 11));

            assertThat(after.findAttempt("RETAIL", "retried")).contains(createAttempt("retried", 10));
            assertThat(after.findAttempt("retail", "oldest")).isEmpty();
            assertThat(disk.listDirectory("rejected-rows")).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void treatsTornFileAsAbsent(int sizeBytes) throws IOException {
        try (var disk = LocalDisk.open(directory)) {
            new RejectedRowFiles(disk, 2).writeAttempt(createAttempt("torn", 1));
            try (DiskFile file = disk.openFile(
                    "rejected-rows/" + disk.listDirectory("rejected-rows").getFirst())) {
                file.truncate(sizeBytes);
            }

            assertThat(new RejectedRowFiles(disk, 2).findAttempt("retail", "torn"))
                    .isEmpty();
        }
    }

    private static Attempt createAttempt(String label, long transactionId) {
        return new Attempt(
                "retail",
                "sales",
                label,
                transactionId,
                1,
                List.of(new RejectedRow(2, "amount", "x", "not a number")),
                "gateway",
                1,
                2,
                3,
                List.of());
    }
}
