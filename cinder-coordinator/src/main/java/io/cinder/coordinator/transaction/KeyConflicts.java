package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Keeps an `UPDATE` or `DELETE` of a key table from losing a concurrent change. Confined to the event loop.
///
/// The rows of these statements rank at their snapshot, so a later whole row replaces them, as if the statement had run
/// first. That order does not exist for a change that has itself built on the earlier row. The statement then aborts,
/// and its node runs it again. A load never aborts for this.
public final class KeyConflicts {
    /// @param changeVersion the tablet's last with any [KeyChange]
    /// @param updateVersion the last of an `UPDATE`
    private record LastChanges(long changeVersion, long updateVersion) {}

    private static final LastChanges NONE = new LastChanges(0, 0);

    private final TabletDirectory tablets;
    private final StoredMap<LastChanges> lastChanges;

    public KeyConflicts(StateStore store, TabletDirectory tablets) {
        this.tablets = tablets;
        lastChanges = store.openMap(RecordType.KEY_CHANGES, LastChanges.class);

        tablets.addDeleteListener(partition -> {
            if (partition.getTable().getDescriptor().getSchema().isKeyTable()) {
                partition
                        .getTablets()
                        .forEach(
                                tablet -> lastChanges.deleteValue(tablet.getId().value()));
            }
        });
    }

    public void registerChecks(TransactionCommitter committer) {
        committer.addCondition(this::findViolation);
        committer.addCommitListener(this::recordCommit);
    }

    private Optional<String> findViolation(OpenTransaction transaction, CommitTransaction commit) {
        for (TabletManifest manifest : commit.tablets()) {
            if (manifest.readVersion() == 0) {
                continue;
            }
            LastChanges last = readLastChanges(manifest.tabletId());
            // A DELETE may spare a row that a partial update has changed, and two of them have the same effect.
            long version = manifest.keyChange() == KeyChange.DELETE ? last.updateVersion() : last.changeVersion();
            if (version > manifest.readVersion()) {
                return Optional.of(
                        "An UPDATE, DELETE, partial update or file load has changed tabletId=%s since the statement read it"
                                .formatted(manifest.tabletId()));
            }
        }
        return Optional.empty();
    }

    private void recordCommit(OpenTransaction transaction, List<TabletManifest> manifests) {
        // The manifests of a file load do not state whether its rows are partial.
        boolean isFileLoad = transaction.request().source() == LoadSource.FILE_LOAD;
        for (TabletManifest manifest : manifests) {
            if (manifest.keyChange() == null && !isFileLoad) {
                continue;
            }
            TabletState tablet = tablets.findTablet(manifest.tabletId()).orElseThrow();
            if (tablet.getTableDescriptor().getSchema().isKeyTable()) {
                long updateVersion = manifest.keyChange() == KeyChange.UPDATE
                        ? tablet.getVersion()
                        : readLastChanges(tablet.getId()).updateVersion();
                Stream.concat(Stream.of(tablet), tablet.findSplitTarget().stream())
                        .forEach(changed -> lastChanges.putValue(
                                changed.getId().value(), new LastChanges(tablet.getVersion(), updateVersion)));
            }
        }
    }

    private LastChanges readLastChanges(TabletId tabletId) {
        return lastChanges.findValue(tabletId.value()).orElse(NONE);
    }
}
