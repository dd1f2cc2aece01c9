package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.StoredVersions;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.tiering.StorageDdl;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.protocol.tiering.StorageResource;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.testkit.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Gives a run its storage policy and the outages of its store, and checks what the store holds in the end.
///
/// The other clients check the rows of [RemoteRange]s like any others.
final class TieringClient {
    static final String POLICY = "cold";
    private static final String LOCATION = "s3://cold";

    private final SimulatedCluster cluster;

    /// Runs the simulation until the policy exists.
    TieringClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        var resource = new StorageResource(0, "store", LOCATION, Map.of("s3.endpoint", "simulated"));
        Simulation simulation = cluster.getSimulation();
        simulation.await(cluster.callLeader(new StorageDdl.CreateResource(cluster.createRequestId(), resource, false)));
        simulation.await(cluster.callLeader(new StorageDdl.CreatePolicy(
                cluster.createRequestId(),
                POLICY,
                resource.name(),
                cluster.drawDuration(3_000).plusMillis(1),
                false)));
    }

    CompletableFuture<?> changeFaults() {
        cluster.getObjectStore()
                .setFaults(true, cluster.getSimulation().getRandom().nextInt(8) == 0);
        return CompletableFuture.allOf();
    }

    void endFaults() {
        cluster.getObjectStore().setFaults(false, false);
    }

    /// Describes a version of a table with the policy that is still local, or a range whose file is missing.
    Optional<String> findLocalVersions() {
        Simulation simulation = cluster.getSimulation();
        List<ReadSnapshot.KnownTable> tables =
                requireNonNull(simulation
                                .await(cluster.callLeader(new ReadSnapshot(0, 0, List.of())))
                                .catalog())
                        .tables()
                        .stream()
                        .filter(table ->
                                StoragePolicy.findName(table.definition()).isPresent())
                        .map(table -> new ReadSnapshot.KnownTable(table.id(), 0))
                        .toList();
        return simulation.await(cluster.callLeader(new ReadSnapshot(0, 0, tables))).tables().stream()
                .flatMap(table -> table.changedPartitions().stream())
                .flatMap(partition ->
                        findLocalVersions(requireNonNull(partition.descriptor()), partition.tabletVersions()).stream())
                .findFirst();
    }

    /// Describes an object that the cluster has not deleted, for use after the last table was dropped.
    Optional<String> findRemainingObject() {
        int epoch = cluster.getSimulation()
                .await(cluster.callLeader(new ReadSnapshot(0, 0, List.of())))
                .epoch();
        return cluster.getObjectStore().listUris(epoch).stream()
                .findFirst()
                .map(uri -> "The store still has uri=" + uri);
    }

    private Optional<String> findLocalVersions(PartitionDescriptor partition, long[] versions) {
        StoredVersions stored = StoredVersions.locateSnapshot(partition, versions);
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < versions.length; index++) {
            checkTablet(partition.tablets().get(index), stored.loadTabletBounds()[index], problems);
        }
        for (int index = 0; index < partition.bucketSets().size(); index++) {
            for (TabletDescriptor tablet : partition.bucketSets().get(index).tablets()) {
                checkTablet(tablet, stored.bucketSetBounds()[index], problems);
            }
        }
        return problems.stream().findFirst();
    }

    /// @param bounds the versions that are not rewritten, of which the ranges must be the first ones
    private void checkTablet(TabletDescriptor tablet, long[] bounds, List<String> problems) {
        long nextVersion = bounds.length == 0 ? 0 : bounds[0];
        for (RemoteRange range : tablet.remoteRanges()) {
            if (range.firstVersion() != nextVersion || range.lastVersion() >= bounds[1]) {
                throw new PromiseViolation(
                        PromiseViolation.Promise.NO_GAP,
                        "%s has versions=%s".formatted(tablet, Arrays.toString(bounds)));
            }
            if (!cluster.getObjectStore().listUris(0).contains(LOCATION + "/" + range.getDirectory() + "0")) {
                problems.add("The store lacks " + range);
            }
            nextVersion = range.lastVersion() + 1;
        }
        if (bounds.length > 0 && nextVersion < bounds[1]) {
            problems.add("%s has local versions from version=%d".formatted(tablet, nextVersion));
        }
    }
}
