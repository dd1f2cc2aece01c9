package io.cinder.coordinator.rewrite;

import com.google.common.collect.Lists;
import io.cinder.coordinator.backup.BackupJobs;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.rewrite.CommitRewrite;
import io.cinder.protocol.rewrite.Rewrite;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.List;
import java.util.Optional;

/// Applies the commands of rewrites. Confined to the event loop.
public record RewriteCommands(
        StateStore store,
        TabletDirectory tablets,
        PartitionAllocator allocator,
        OpenTransactions transactions,
        TransactionCommitter committer,
        RowRemovals removals,
        BackupJobs backups,
        PublishFeed feed) {
    /// Adds a set to the partition of `ownerTabletId`, if that still has `setCount` sets.
    @TypeId(1453)
    record AddBucketSet(TabletId ownerTabletId, int setCount, int bucketCount, boolean repeatsLastSet)
            implements Command<Empty> {}

    /// Makes the load tablets delete their rows of the first `rangeCount` ranges of a set.
    @TypeId(1454)
    record DiscardRanges(TabletId firstTargetId, int rangeCount) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addCommand(CommitRewrite.class, this::commitRewrite);
        handlers.addInternalCommand(AddBucketSet.class, this::addBucketSet);
        handlers.addInternalCommand(
                DiscardRanges.class,
                command -> findSet(command.firstTargetId()).ifPresent(set -> discardRanges(set, command.rangeCount())));
    }

    /// Returns whether rows of the table that are read from `logIndex` on may be committed to a bucket set.
    ///
    /// A purge erases one replica after another, so a rewrite beside it could return erased rows.
    boolean canRewrite(PartitionState partition, long logIndex) {
        TableState table = partition.getTable();
        TableSchema schema = table.getDescriptor().getSchema();
        return Feature.BUCKET_SETS.isEnabled(store.getFeatureLevel())
                && !partition.isDropped()
                && !partition.hasRemoteRanges()
                && !table.isStaged()
                && schema.hasSharedTablets()
                && schema.getMergeRule().kind() == MergeRule.Kind.APPEND
                && !schema.hashColumnIds().isEmpty()
                && table.getPurgeIndex() < logIndex
                && removals.getLastRemovalIndex(table.getId(), table.getPurgeIndex()) == 0;
    }

    /// A `DELETE` names the tablets that it spares, and would not spare those of a new set.
    boolean canAddBucketSet(PartitionState owner, int bucketCount) {
        return allocator.canAddBucketSet(owner, bucketCount)
                && !removals.hasExclusion(owner.getTablets().getFirst());
    }

    private void addBucketSet(AddBucketSet command) {
        tablets.findTablet(command.ownerTabletId())
                .map(TabletState::getPartition)
                .filter(owner -> !owner.isDropped()
                        && owner.getBucketSets().size() == command.setCount()
                        && canAddBucketSet(owner, command.bucketCount()))
                .ifPresent(owner -> allocator.addBucketSet(owner, command.bucketCount(), command.repeatsLastSet()));
    }

    private CommitTransaction.Response commitRewrite(CommitRewrite command) {
        Rewrite rewrite = command.rewrite();
        Optional<OpenTransaction> open =
                transactions.findTransaction(command.commit().transactionId());
        Optional<BucketSetState> valid = findSet(rewrite.firstTargetId()).filter(set -> isValid(set, command));
        if (valid.isEmpty()) {
            open.ifPresent(transaction ->
                    transactions.abortTransaction(transaction, "The partition changed during its rewrite"));
        }
        CommitTransaction.Response response = committer.commitTransaction(command.commit());
        if (open.isPresent() && response instanceof CommitTransaction.Committed) {
            tablets.getBucketSets().addRewrittenRange(valid.orElseThrow(), rewrite.range());
        }
        return response;
    }

    private boolean isValid(BucketSetState set, CommitRewrite command) {
        RewrittenRange range = command.rewrite().range();
        TabletState source = set.getOwner().getTablets().get(range.sourceIndex());
        List<TabletManifest> manifests = command.commit().tablets();
        return canRewrite(set.getOwner(), command.rewrite().logIndex())
                && source.getId().equals(command.rewrite().sourceId())
                && range.firstVersion() == source.getRewrittenVersion() + 1
                && range.lastVersion() <= source.getVersion()
                && range.baseVersion() == set.getVersion()
                && Lists.transform(manifests, TabletManifest::tabletId)
                        .equals(Lists.transform(set.getTablets(), TabletState::getId))
                && manifests.stream()
                        .allMatch(part -> part.baseVersion() == range.baseVersion()
                                && part.restoredVersion() == range.getEndVersion());
    }

    private void discardRanges(BucketSetState set, int rangeCount) {
        int startIndex = set.getDiscardedCount();
        if (rangeCount <= startIndex) {
            return;
        }
        tablets.getBucketSets().discardRanges(set, rangeCount);
        for (BucketSetState.CommittedRange discarded : set.getRanges().subList(startIndex, rangeCount)) {
            feed.addAssignments(
                    set.getOwner().getTablets().get(discarded.range().sourceIndex()));
        }
    }

    private Optional<BucketSetState> findSet(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .flatMap(tablet -> tablet.getPartition().findEnclosingSet());
    }
}
