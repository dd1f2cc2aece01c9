package io.cinder.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/// The release from which a cluster upgrades without downtime, and what the current one may send to it.
final class PreviousRelease {
    static final String DIRECTORY_PROPERTY = "cinder.previousRelease";
    static final Path SCHEMA_FILE = RecordSchemas.DIRECTORY.resolve("0.3.0.txt");

    /// The added components that need no feature level, for the reasons in the comment of `FeatureLevel`.
    private static final Set<String> UNGATED_COMPONENTS = Set.of(
            "BackupTask.BackUpTablet.purgeIndex",
            "CreatePartitions.tableId",
            "DeferredBegin.mayWait",
            "FileLoadStatus.activity",
            "Heartbeat.Response.slowNodes",
            "Heartbeat.pushDelayMicros",
            "Heartbeat.taskDelayMicros",
            "ListRoutineLoads.jobName",
            "ListRoutineTasks.jobIds",
            "PollRoutineTasks.Response.unchangedJobIds",
            "PollRoutineTasks.TaskReport.hasSpareCapacity",
            "PollRoutineTasks.TaskReport.isIdle",
            "PollRoutineTasks.TaskReport.isInTime",
            "PollRoutineTasks.runningKeys",
            "PushStatistics.Counters.queriesByOutcome",
            "PushStatistics.Counters.queryDurationBuckets",
            "ReadSnapshot.TableDelta.lastRemovalNumber",
            "ReadTabletSizes.partitionKeys",
            // It is encoded only to measure its size.
            "RowRemovals.MeasuredPredicate",
            "ScanRequest.Page.backlog",
            "ScanRequest.Page.isDeclined",
            "ScanRequest.Start.isRedirectable",
            "ScanRequest.Start.priority",
            "TabletIndex.removalDigest");

    private PreviousRelease() {}

    static String getClassPath() {
        return System.getProperty(DIRECTORY_PROPERTY) + "/lib/*";
    }

    /// Checks what the processes of an unfinalized cluster have logged through their [FormatAgent].
    static void assertNoUnreleasedFormatWasEncoded(LocalCluster cluster) {
        assertThat(cluster.getProcesses().stream()
                        .flatMap(PreviousRelease::readLogLines)
                        .filter(line -> line.contains(FormatAgent.LOG_PREFIX))
                        .map(line ->
                                line.substring(line.indexOf(FormatAgent.LOG_PREFIX) + FormatAgent.LOG_PREFIX.length()))
                        .distinct()
                        .sorted())
                .as("every heartbeat has an ungated component, so a working agent logs something")
                .isNotEmpty()
                .as("the formats that need a feature level, or else an entry in UNGATED_COMPONENTS")
                .filteredOn(use -> !UNGATED_COMPONENTS.contains(use.substring(0, use.indexOf(' '))))
                .isEmpty();
    }

    private static Stream<String> readLogLines(LocalProcess process) {
        try {
            return Files.readAllLines(process.getLogFile()).stream();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
