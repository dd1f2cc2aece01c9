package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.fileload.MergeInputs.TabletTask;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.fileload.FileTask;
import java.util.ArrayList;
import java.util.List;

/// The inputs of a [RunJob], all of whose tablets are writable. A task names only its tablets.
final class RunMergeInputs implements MergeInputs {
    /// Each replica merges less than this itself, which takes no longer than waiting for a copy.
    private static final long MIN_SHARED_MERGE_BYTES = 4 << 20;

    private final RunJob job;
    private final List<TabletState> tablets = new ArrayList<>();

    RunMergeInputs(RunJob job) {
        this.job = job;
        for (TabletId tabletId : job.getTotalsByTablet().keySet()) {
            TabletState tablet = job.findWritableTablet(tabletId).orElseThrow();
            if (getSchema(tablet).hasSharedTablets()) {
                tablets.add(tablet);
            } else {
                MergeInputs.checkBucketCount(tablet.getPartition(), getSchema(tablet));
                tablets.addAll(tablet.getPartition().getTablets());
            }
        }
    }

    @Override
    public List<TabletState> getTablets() {
        return tablets;
    }

    @Override
    public boolean isMergeShared(TabletState tablet) {
        return !getSchema(tablet).hasSharedTablets()
                || requireNonNull(job.getTotalsByTablet().get(tablet.getId())).stagedBytes() >= MIN_SHARED_MERGE_BYTES;
    }

    @Override
    public boolean canShareTask(TabletState first, TabletState second) {
        return first.getPartition()
                .getTable()
                .getId()
                .equals(second.getPartition().getTable().getId());
    }

    @Override
    public FileTask createTask(List<TabletTask> tasks) {
        return new FileTask.AssembleParts(
                job.getId(),
                job.getRevision(),
                getSchema(tasks.getFirst().tablet()),
                tasks.stream().map(this::createPart).toList());
    }

    private TableSchema getSchema(TabletState tablet) {
        return job.getSchema(tablet.getPartition());
    }

    private FileTask.Part createPart(TabletTask task) {
        TabletState tablet = task.tablet();
        PartitionState partition = tablet.getPartition();
        return getSchema(tablet).hasSharedTablets()
                ? new FileTask.Part(partition.getKey(), tablet.getId(), task.toBucket(0))
                : new FileTask.Part(
                        partition.getKey(),
                        partition.getTablets().getFirst().getId(),
                        task.toBucket(tablet.getIndex()));
    }
}
