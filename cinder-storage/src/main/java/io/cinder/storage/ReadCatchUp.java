package io.cinder.storage;

import io.cinder.core.id.TabletId;
import io.cinder.storage.publish.PublishSubscriber;
import io.cinder.storage.repair.RepairScheduler;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.SnapshotReader;
/// Speeds up the publish stream and repair for a read that waits. It runs on the event loop.

record ReadCatchUp(ReplicaStore replicas, PublishSubscriber subscriber, RepairScheduler repairs)
        implements SnapshotReader.CatchUp {
    @Override
    public void pollPublishes() {
        subscriber.pollImmediately();
    }

    @Override
    public void fetchVersions(TabletId tabletId, long version) {
        Replica replica = replicas.findReplica(tabletId);
        if (replica == null || replica.getPublishedVersion() < version) {
            subscriber.pollAllCoordinators();
        }
        if (replica != null) {
            repairs.repairUrgently(replica, Math.min(version, replica.getPublishedVersion()));
        }
    }
}
