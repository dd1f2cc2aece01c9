package io.cinder.coordinator.label;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.CommitKind;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.membership.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/// The kinds of the commits that were restored from feature level 3, on disk only. Confined to the event loop.
///
/// The key is `originalId:int64 tableId:int64 restoredId:int64`. One-phase commits without a successor, which are the
/// most, have no record.
public final class RestoredCommitKinds {
    private final StateStore store;
    private final Predicate<TableId> hasKinds;
    private final StoredMap<CommitKind> kinds;

    /// @param hasKinds whether the labels of a table came with their kinds
    RestoredCommitKinds(StateStore store, Predicate<TableId> hasKinds) {
        this.store = store;
        this.hasKinds = hasKinds;
        kinds = store.openMap(RecordType.RESTORED_COMMIT_KIND, CommitKind.class);
    }

    public CommitKind getKind(TableId tableId, TransactionId restoredId) {
        return kinds.findValue(createKey(tableId, restoredId))
                .orElse(hasKinds.test(tableId) ? CommitKind.ONE_PHASE : CommitKind.UNKNOWN);
    }

    /// Returns the labels of the two-phase commits that have the same original ID as `id`, in any table.
    public List<Label> listTwoPhaseLabels(TransactionId id) {
        long originalId = RestoredTransactionIds.getOriginalId(id).value();
        List<CommitKind> found = new ArrayList<>();
        kinds.scanValues(originalId, originalId + 1, found::add);
        return found.stream()
                .flatMap(kind -> Optional.ofNullable(kind.twoPhaseLabel()).stream())
                .distinct()
                .toList();
    }

    void addKind(TableId tableId, BackupLabel label) {
        CommitKind kind = Objects.requireNonNullElse(label.kind(), CommitKind.UNKNOWN);
        if (!kind.equals(CommitKind.ONE_PHASE) && store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            kinds.putValue(createKey(tableId, label.transactionId()), kind);
        }
    }

    void deleteKind(LabelTable.CompactRecord commit) {
        if (commit.transactionId().value() < 0 && store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            kinds.deleteValue(createKey(commit.tableId(), commit.transactionId()));
        }
    }

    private static byte[] createKey(TableId tableId, TransactionId restoredId) {
        return Bytes.concat(
                Longs.toByteArray(
                        RestoredTransactionIds.getOriginalId(restoredId).value()),
                Longs.toByteArray(tableId.value()),
                Longs.toByteArray(restoredId.value()));
    }
}
