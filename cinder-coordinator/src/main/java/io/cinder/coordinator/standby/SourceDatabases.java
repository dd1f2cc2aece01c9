package io.cinder.coordinator.standby;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.label.LabelLog;
import io.cinder.coordinator.machine.LeaderHistory;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.routine.RoutineLoadJobs;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.standby.FenceSource;
import io.cinder.protocol.standby.SourcePosition;
import io.cinder.protocol.standby.StandbyCommand;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The databases that standbys may follow, and their fences. Confined to the event loop.
public final class SourceDatabases {
    private static final String FENCED = "it has been handed over to another cluster, or has stopped following one";

    /// @param term the log index from which the label log has its changes
    /// @param fence null while the database is writable
    record Source(
            DatabaseId databaseId, long term, @Nullable Fence fence) {}

    /// @param standbyId the only one that may be promoted without `FORCE`
    /// @param pausedJobIds the routine loads that were running
    record Fence(long logIndex, UUID standbyId, List<Long> pausedJobIds) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final LeaderHistory leaderHistory;
    private final OpenTransactions transactions;
    private final RoutineLoadJobs routineLoads;
    private final LabelLog labelLog;
    private final StoredMap<Source> storedSources;
    private final Map<DatabaseId, Source> sources = new TreeMap<>();

    SourceDatabases(StandbyContext context) {
        store = context.store();
        catalog = context.catalog();
        leaderHistory = context.leaderHistory();
        transactions = context.transactions();
        routineLoads = context.routineLoads();
        labelLog = context.labels().getLog();
        storedSources = store.openMap(RecordType.STANDBY_SOURCE, Source.class);
        storedSources.forEachValue(this::indexSource);
    }

    Optional<Source> findSource(DatabaseId databaseId) {
        return Optional.ofNullable(sources.get(databaseId));
    }

    Source getSource(DatabaseDescriptor database) {
        return findSource(database.id())
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Database '%s' is no source of standbys; run ENABLE STANDBY FOR %s in its cluster, unless it is a standby itself"
                                .formatted(database.name(), database.name())));
    }

    boolean isFenced(DatabaseId databaseId) {
        return findSource(databaseId).filter(source -> source.fence() != null).isPresent();
    }

    void setEnabled(StandbyCommand.SetSource command) {
        DatabaseId databaseId =
                catalog.getCatalog().getDatabase(command.databaseName()).id();
        catalog.checkWritable(databaseId);
        if (!command.isEnabled()) {
            removeSource(databaseId);
        } else if (!sources.containsKey(databaseId)) {
            startTerm(databaseId, null);
        }
    }

    /// Makes the database a source, which is writable unless it gets a `fence`.
    void startTerm(DatabaseId databaseId, @Nullable Fence fence) {
        putSource(new Source(databaseId, store.getLogIndex(), fence));
    }

    /// Requires [#isFenced].
    void removeFence(DatabaseId databaseId) {
        Fence fence = requireNonNull(findSource(databaseId).orElseThrow().fence());
        startTerm(databaseId, null);
        routineLoads.resumeJobs(fence.pausedJobIds());
    }

    void removeSource(DatabaseId databaseId) {
        sources.remove(databaseId);
        storedSources.deleteValue(databaseId.value());
        labelLog.setLogged(databaseId, false);
        catalog.setReadOnlyReason(databaseId, null);
    }

    FenceSource.Fenced fenceSource(FenceSource command) {
        DatabaseDescriptor database = getDatabase(command.seen());
        if (command.force() && catalog.isReadOnly(database.id())) {
            return new FenceSource.Fenced(store.getLogIndex());
        }
        Source source = getSource(database);
        if (source.term() != command.seen().term()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The source '%s' was promoted or enabled again after the standby's last round"
                            .formatted(database.name()));
        }
        if (source.fence() != null) {
            if (!source.fence().standbyId().equals(command.standbyId())) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "The source '%s' has been handed over to another standby".formatted(database.name()));
            }
            return new FenceSource.Fenced(source.fence().logIndex());
        }
        List<OpenTransaction> open = transactions.getTransactions().stream()
                .filter(transaction -> transaction.databaseId().equals(database.id()))
                .toList();
        if (!command.force()) {
            open.stream().filter(OpenTransaction::isPrepared).findFirst().ifPresent(prepared -> {
                throw new CinderException(
                        ErrorCode.INVALID_TRANSACTION_STATE,
                        "The source has the prepared transactionId=%s with label '%s', which a standby lacks; let its client commit it, and repeat the statement"
                                .formatted(prepared.id(), prepared.request().label()));
            });
        }
        String reason = "The database was handed over to its standby";
        putSource(new Source(
                database.id(),
                source.term(),
                new Fence(store.getLogIndex(), command.standbyId(), routineLoads.pauseJobs(database.id(), reason))));
        open.forEach(transaction -> transactions
                .findTransaction(transaction.id())
                .ifPresent(current -> transactions.abortTransaction(current, reason)));
        return new FenceSource.Fenced(store.getLogIndex());
    }

    /// Returns whether the log of this cluster has `position`, in its current epoch.
    boolean hasPosition(CommittedPosition position) {
        return position.cluster().equals(store.findClusterIdentity().orElseThrow())
                && leaderHistory.containsPosition(position);
    }

    /// Returns the database of a snapshot that this cluster has had, in any epoch.
    DatabaseDescriptor getDatabase(SourcePosition seen) {
        UUID clusterId = seen.position().cluster().clusterId();
        if (!clusterId.equals(store.findClusterIdentity().orElseThrow().clusterId())) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "The standby follows clusterId=%s, but another cluster has its addresses".formatted(clusterId));
        }
        return catalog.findDatabase(seen.databaseId())
                .orElseThrow(() ->
                        new CinderException(ErrorCode.DATABASE_NOT_FOUND, "The source database has been dropped"));
    }

    private void putSource(Source source) {
        storedSources.putValue(source.databaseId().value(), source);
        indexSource(source);
    }

    private void indexSource(Source source) {
        sources.put(source.databaseId(), source);
        labelLog.setLogged(source.databaseId(), true);
        catalog.setReadOnlyReason(source.databaseId(), source.fence() == null ? null : FENCED);
    }
}
