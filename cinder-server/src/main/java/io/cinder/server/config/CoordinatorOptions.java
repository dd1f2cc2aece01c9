package io.cinder.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.coordinator.machine.CoordinatorConfig;
import java.time.Duration;
import picocli.CommandLine.Option;

/// The settings of `cinder coordinator`.
public final class CoordinatorOptions extends ServerOptions {
    @Option(
            names = "--replacement-delay-seconds",
            paramLabel = "SECONDS",
            description =
                    "How long a node is dead before its replicas are rebuilt elsewhere. Default: ${DEFAULT-VALUE}.")
    long replacementDelaySeconds =
            CoordinatorConfig.DEFAULT.replacementGracePeriod().toSeconds();

    @Option(
            names = "--removal-delay-seconds",
            paramLabel = "SECONDS",
            description = "How long moved and dropped replicas stay for running queries. Default: ${DEFAULT-VALUE}.")
    long removalDelaySeconds = CoordinatorConfig.DEFAULT.tabletRemovalDelay().toSeconds();

    @Option(
            names = "--max-incoming-replicas",
            paramLabel = "COUNT",
            description =
                    "Replicas moving to one node at once. Decommissioning uses half, and balancing a quarter. Default: ${DEFAULT-VALUE}.")
    int maxIncomingReplicas = CoordinatorConfig.DEFAULT.maxIncomingReplicasPerNode();

    @Option(
            names = "--snapshot-retention-seconds",
            paramLabel = "SECONDS",
            description = "How long queries can read an earlier snapshot. Default: ${DEFAULT-VALUE}.")
    int snapshotRetentionSeconds =
            Math.toIntExact(CoordinatorConfig.DEFAULT.snapshotRetention().toSeconds());

    @Option(
            names = "--history-retention-seconds",
            paramLabel = "SECONDS",
            description = "How long the record of a finished load stays. Default: ${DEFAULT-VALUE}.")
    int historyRetentionSeconds =
            Math.toIntExact(CoordinatorConfig.DEFAULT.historyRetention().toSeconds());

    @Option(
            names = "--rewrite-delay-seconds",
            paramLabel = "SECONDS",
            description =
                    "How long a partition has hardly grown before it is rewritten by bucket; 0 for never. Default: ${DEFAULT-VALUE}.")
    int rewriteDelaySeconds =
            Math.toIntExact(CoordinatorConfig.DEFAULT.rewriteDelay().toSeconds());

    @Option(
            names = "--target-tablet-bytes",
            paramLabel = "BYTES",
            description =
                    "The size of shared or key tablets at which their partition gets more. Default: ${DEFAULT-VALUE}.")
    long targetTabletBytes = CoordinatorConfig.DEFAULT.targetTabletBytes();

    public CoordinatorOptions() {
        super(/* httpPort= */ 8030, /* internalPort= */ 9010);
    }

    public CoordinatorConfig createCoordinatorConfig() {
        checkArgument(
                replacementDelaySeconds >= 0 && removalDelaySeconds >= 0,
                "replacement-delay-seconds=%s or removal-delay-seconds=%s is negative",
                replacementDelaySeconds,
                removalDelaySeconds);
        checkArgument(maxIncomingReplicas > 0, "max-incoming-replicas=%s is not positive", maxIncomingReplicas);
        checkArgument(
                snapshotRetentionSeconds >= 0, "snapshot-retention-seconds=%s is negative", snapshotRetentionSeconds);
        checkArgument(
                historyRetentionSeconds > 0, "history-retention-seconds=%s is not positive", historyRetentionSeconds);
        checkArgument(rewriteDelaySeconds >= 0, "rewrite-delay-seconds=%s is negative", rewriteDelaySeconds);
        checkArgument(targetTabletBytes > 0, "target-tablet-bytes=%s is not positive", targetTabletBytes);
        CoordinatorConfig defaults = CoordinatorConfig.DEFAULT;
        return new CoordinatorConfig(
                defaults.taskInterval(),
                defaults.nodeTimeout(),
                Duration.ofSeconds(replacementDelaySeconds),
                maxIncomingReplicas,
                Duration.ofSeconds(removalDelaySeconds),
                Duration.ofSeconds(historyRetentionSeconds),
                Duration.ofSeconds(snapshotRetentionSeconds),
                Duration.ofSeconds(rewriteDelaySeconds),
                defaults.publishFeedBytes(),
                defaults.assignmentPageSize(),
                targetTabletBytes,
                defaults.maxPushMessagesPerSecond());
    }
}
