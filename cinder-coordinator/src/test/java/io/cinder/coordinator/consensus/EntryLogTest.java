package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.system.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryLogTest {
    @TempDir
    Path directory;

    @Test
    void ignoresSyncOfWorkerThatEndsAfterSnapshot() throws IOException {
        var first = new RaftEntry(new LogPosition(1, 1), new RaftEntry.TermStart());
        var second = new RaftEntry(new LogPosition(1, 2), new RaftEntry.Application(new byte[] {1}));
        try (LocalDisk disk = LocalDisk.open(directory)) {
            var log = new EntryLog(disk, LogPosition.ZERO);
            log.rewriteFile(0);
            log.appendEntry(first);
            log.syncEntries();
            log.appendEntry(second);
            EntryLog.WrittenBlock block = log.writeChanges().orElseThrow();
            log.advanceCommitIndex(1);

            log.close();
            try (EntryLog suffix = log.copySuffix(first.position())) {
                suffix.rewriteFile(0);
                block.syncFile();
                block.markSynced();

                assertThat(suffix.getSyncedIndex()).isEqualTo(2);
            }
        }
    }
}
