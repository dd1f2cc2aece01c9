package io.cinder.coordinator.transaction;

import com.google.common.collect.Lists;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.TwoPhaseState;
import io.cinder.protocol.view.SendViewDeltas;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A transaction that has begun and is neither committed nor aborted.
///
/// @param twoPhase null unless the client commits the transaction itself
/// @param tableName see [TransactionRecord#tableName]
/// @param preparedByLoader see [BeginTwoPhase#preparedByLoader]
/// @param beginIndex see [TransactionRecord#beginIndex]
public record OpenTransaction(
        TransactionId id,
        DatabaseId databaseId,
        BeginTransaction request,
        long beginEpochMillis,
        long deadlineLogTimeMillis,
        @Nullable TwoPhase twoPhase,
        @Nullable String tableName,
        boolean preparedByLoader,
        long beginIndex) {
    /// @param idleTimeout how long `state` may last without a running write; once prepared, it is the only timeout
    /// @param changeIndex the log index at which `state` was set
    public record TwoPhase(
            TwoPhaseState state, @Nullable Duration idleTimeout, long changeIndex, long changeLogTimeMillis) {
        /// Returns those of the only write, unless the replicas may discard them before the commit. The prepare
        /// and the commit each have half of the time.
        @Nullable
        ViewDeltas findViewDeltas(long logTimeMillis) {
            return logTimeMillis - changeLogTimeMillis < SendViewDeltas.MAX_COMMIT_DELAY.toMillis() / 2
                    ? state.commit().viewDeltas()
                    : null;
        }
    }

    public long getBeginLogTimeMillis() {
        return deadlineLogTimeMillis - request.timeout().toMillis();
    }

    public boolean hasTarget(TableId tableId) {
        return request.findTarget(tableId).isPresent();
    }

    public boolean isPrepared() {
        return twoPhase != null && twoPhase.state().prepared();
    }

    /// Returns the parts that the log has recorded before the commit, which only a two-phase transaction has.
    public List<TabletManifest> getRecordedManifests() {
        return twoPhase == null ? List.of() : twoPhase.state().commit().listManifests();
    }

    int getRecordedSegmentCount() {
        return twoPhase == null
                ? 0
                : getRecordedManifests().stream()
                        .mapToInt(TabletManifest::segmentCount)
                        .sum();
    }

    /// Returns the node without which the transaction cannot continue. One that waits for its client has none.
    Optional<NodeId> findLoaderNodeId() {
        return twoPhase == null || (preparedByLoader && !isPrepared())
                ? Optional.of(request.loader().nodeId())
                : Optional.ofNullable(twoPhase.state().writer())
                        .map(writer -> writer.loader().nodeId());
    }

    /// Describes the timeout that has expired at `logTimeMillis`, if one has.
    Optional<String> findExpiredTimeout(long logTimeMillis) {
        if (twoPhase != null
                && twoPhase.state().writer() == null
                && twoPhase.idleTimeout() != null
                && logTimeMillis - twoPhase.changeLogTimeMillis()
                        >= twoPhase.idleTimeout().toMillis()) {
            return Optional.of("The client did not continue the transaction within %s=%d seconds"
                    .formatted(
                            isPrepared() ? "prepared_timeout" : "idle_transaction_timeout",
                            twoPhase.idleTimeout().toSeconds()));
        }
        return !isPrepared() && logTimeMillis >= deadlineLogTimeMillis
                ? Optional.of(
                        "The load exceeded timeoutSeconds=" + request.timeout().toSeconds())
                : Optional.empty();
    }

    OpenTransaction withTwoPhase(TwoPhase newTwoPhase) {
        return new OpenTransaction(
                id,
                databaseId,
                request,
                beginEpochMillis,
                deadlineLogTimeMillis,
                newTwoPhase,
                tableName,
                preparedByLoader,
                beginIndex);
    }

    OpenTransaction addTargets(List<WriteTarget> added) {
        return new OpenTransaction(
                id,
                databaseId,
                request.addTargets(added),
                beginEpochMillis,
                deadlineLogTimeMillis,
                twoPhase,
                tableName,
                preparedByLoader,
                beginIndex);
    }

    OpenTransaction withOrigin(String name, boolean isPreparedByLoader) {
        return new OpenTransaction(
                id,
                databaseId,
                request,
                beginEpochMillis,
                deadlineLogTimeMillis,
                twoPhase,
                name,
                isPreparedByLoader,
                beginIndex);
    }

    TransactionRecord toOpenRecord() {
        return toRecord(isPrepared() ? new TransactionRecord.Prepared() : new TransactionRecord.Running());
    }

    public TransactionRecord toRecord(TransactionRecord.Status status) {
        return new TransactionRecord(
                id,
                databaseId,
                request.tableId(),
                request.label(),
                request.userName(),
                request.source(),
                request.loader().nodeId(),
                beginEpochMillis,
                status,
                twoPhase != null,
                tableName,
                beginIndex,
                List.copyOf(Lists.transform(request.otherTargets(), WriteTarget::tableId)));
    }
}
