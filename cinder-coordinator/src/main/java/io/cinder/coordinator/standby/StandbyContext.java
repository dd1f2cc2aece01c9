package io.cinder.coordinator.standby;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.correction.VersionHistory;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.LeaderHistory;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.routine.RoutineLoadJobs;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.coordinator.transaction.TransactionHistory;
import io.cinder.coordinator.user.UserRegistry;

/// The components of the replicated state that sources and standbys use.
public record StandbyContext(
        StateStore store,
        LeaderHistory leaderHistory,
        NodeRegistry nodes,
        CatalogState catalog,
        TabletDirectory tablets,
        RecycleBin recycleBin,
        PartitionAllocator allocator,
        PublishFeed feed,
        VersionHistory versionHistory,
        RowRemovals removals,
        LabelTable labels,
        OpenTransactions transactions,
        TransactionHistory history,
        TransactionCommitter committer,
        RoutineLoadJobs routineLoads,
        UserRegistry users) {}
