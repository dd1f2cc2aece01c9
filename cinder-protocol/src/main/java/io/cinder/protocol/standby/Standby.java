package io.cinder.protocol.standby;

import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.transport.Address;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// A database that follows the one of the same name in another cluster, its *source*.
///
/// @param id tells this standby from others of its source
/// @param addresses of the source's coordinators
/// @param replicaCount for all tables, or 0 for that of each source table
/// @param cursor null until the first round has committed
/// @param error why the last round or the fence of the source failed, or empty
/// @param ownerName the user who gets the routine loads; empty while `FOLLOWING`
public record Standby(
        DatabaseId databaseId,
        UUID id,
        List<Address> addresses,
        int replicaCount,
        Phase phase,
        Round round,
        @Nullable Cursor cursor,
        String error,
        String ownerName,
        long createEpochMillis) {

    public enum Phase {
        FOLLOWING,
        /// Becomes writable once it has the labels of its last round.
        PROMOTING,
        /// Like `PROMOTING`, and goes on to `FENCING`.
        FORCING,
        /// Like `PROMOTING`, but the database stays read-only.
        STOPPING,
        /// Writable, while the source may be so too.
        FENCING
    }

    /// One attempt to advance the cursor.
    ///
    /// @param driver the node that runs it; null once it has ended
    public record Round(long number, @Nullable NodeIncarnation driver, long startEpochMillis) {}

    /// The snapshot of the source that the database shows.
    ///
    /// @param readEpochMillis a time of the standby's clock at which the source had no later snapshot
    public record Cursor(
            SourcePosition source, long roundNumber, long readEpochMillis, List<String> omittedViewNames) {}

    public RoundId getRoundId() {
        return new RoundId(databaseId, id, round.number());
    }

    /// Returns the time from which the lag counts.
    public long getSyncEpochMillis() {
        return cursor == null ? createEpochMillis : cursor.readEpochMillis();
    }

    /// Returns whether only the labels of its last round keep it from its next phase.
    public boolean isEnding() {
        return phase != Phase.FOLLOWING && phase != Phase.FENCING;
    }

    public Standby withAddresses(List<Address> newAddresses) {
        return new Standby(
                databaseId, id, newAddresses, replicaCount, phase, round, cursor, error, ownerName, createEpochMillis);
    }

    public Standby withPhase(Phase newPhase, String newOwnerName) {
        return new Standby(
                databaseId, id, addresses, replicaCount, newPhase, round, cursor, "", newOwnerName, createEpochMillis);
    }

    public Standby beginRound(NodeIncarnation driver, long epochMillis) {
        var next = new Round(round.number() + 1, driver, epochMillis);
        return new Standby(
                databaseId, id, addresses, replicaCount, phase, next, cursor, error, ownerName, createEpochMillis);
    }

    public Standby endRound(@Nullable Cursor newCursor, String newError) {
        var ended = new Round(round.number(), null, round.startEpochMillis());
        return new Standby(
                databaseId,
                id,
                addresses,
                replicaCount,
                phase,
                ended,
                newCursor,
                newError,
                ownerName,
                createEpochMillis);
    }
}
