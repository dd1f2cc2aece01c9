package io.cinder.coordinator.fileload;

import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;
import java.util.Objects;

/// Keeps the definitions of the running file loads within the heap. Confined to the event loop.
record FileLoadSizeCheck(CatalogState catalog, FileLoadJobs jobs) {
    private static final SizeLimit TOTAL_BYTES = new SizeLimit(
            "The size in bytes of the running file loads' definitions",
            128 << 20,
            "wait for a load to end, or load fewer files at once");

    /// The estimated heap size of a split and its result.
    private static final int SPLIT_HEAP_BYTES = 250;

    void checkSubmission(SubmitFileLoad command) {
        TableDescriptor table = catalog.getTable(command.begin().tableId()).getDescriptor();
        long totalBytes = estimateSizeBytes(
                command,
                Lists.transform(
                        command.begin().listTargets(),
                        target -> catalog.getTable(target.tableId()).getDescriptor()));
        for (FileLoadJob job : jobs.getRunningJobs()) {
            FileLoadJob.Definition running = job.getDefinition();
            if (running.table().databaseId().equals(table.databaseId())
                    && Objects.equals(
                            running.request().begin().label(), command.begin().label())) {
                return;
            }
            totalBytes += estimateSizeBytes(running.request(), running.listTables());
        }
        TOTAL_BYTES.checkValue(totalBytes);
    }

    private static long estimateSizeBytes(SubmitFileLoad request, List<TableDescriptor> tables) {
        FileLoadSpec spec = request.spec();
        long sizeBytes = tables.stream()
                        .mapToLong(table -> table.definition().computeSizeBytes())
                        .sum()
                + TableDefinition.computePropertyBytes(spec.sourceProperties())
                + spec.inputOptions().stream()
                        .mapToLong(TableDefinition::computePropertyBytes)
                        .sum();
        long splitCount = 0;
        for (InputFile file : request.files()) {
            sizeBytes += TableDefinition.computeItemBytes(
                    file.source().uri(), file.source().version());
            splitCount += Math.max(1, Math.ceilDiv(file.source().sizeBytes(), spec.splitBytes()));
        }
        // The handler refuses more splits, with its own message.
        return sizeBytes + Math.min(splitCount, FileLoadCommands.MAX_SPLIT_COUNT) * SPLIT_HEAP_BYTES;
    }
}
