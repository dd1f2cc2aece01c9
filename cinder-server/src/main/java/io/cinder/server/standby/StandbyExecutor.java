package io.cinder.server.standby;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.load.standby.Promotion;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.standby.ListStandbys;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.SourceClient;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.standby.StandbyCommand;
import io.cinder.protocol.transport.Address;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.RowFilter;
import io.cinder.sql.statement.StandbyStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/// Runs [StandbyStatement]s. All but `SHOW STANDBY` need a cluster administrator, because they act on two clusters.
public record StandbyExecutor(NodeContext node) implements StatementExecutor<StandbyStatement> {
    private static final String REPLICA_COUNT = "replication_num";
    private static final int MAX_REPLICA_COUNT = 9;
    private static final int MAX_ADDRESS_COUNT = 16;
    private static final int PROBED_TABLET_COUNT = 1_000;

    @Override
    public StatementResult executeStatement(StandbyStatement statement, StatementContext context) {
        int featureLevel = context.readCatalog().featureLevel();
        if (statement instanceof StandbyStatement.Show(RowFilter filter)) {
            return StandbyListing.createResult(
                    Feature.STANDBYS.isEnabled(featureLevel)
                            ? context.callCoordinator(new ListStandbys()).databases()
                            : List.of(),
                    filter,
                    context,
                    node.environment().wallClock().millis());
        }
        context.getAccount().checkClusterAdministrator();
        Feature.STANDBYS.checkEnabled(featureLevel);
        switch (statement) {
            case StandbyStatement.SetSource(String name, boolean isEnabled) ->
                context.callCoordinator(new StandbyCommand.SetSource(UUID.randomUUID(), name, isEnabled));
            case StandbyStatement.Create create -> createStandby(create, context);
            case StandbyStatement.Alter(String name, String addresses) ->
                context.callCoordinator(
                        new StandbyCommand.AlterStandby(UUID.randomUUID(), name, parseAddresses(addresses)));
            case StandbyStatement.Drop(String name) -> {
                context.callCoordinator(new StandbyCommand.DropStandby(
                        UUID.randomUUID(), name, context.getAccount().name()));
                context.callOnEventLoop(createPromotion(name, context)::waitForLastLabels);
            }
            case StandbyStatement.Promote promote -> promoteStandby(promote, context);
            case StandbyStatement.Show _ -> throw new AssertionError(statement);
        }
        return StatementResult.DONE;
    }

    /// Reads the source once, so that the statement reports what would stop the standby.
    private void createStandby(StandbyStatement.Create statement, StatementContext context) {
        List<Address> addresses = parseAddresses(statement.addresses());
        int replicaCount = parseReplicaCount(statement.properties());
        context.checkWritable();
        ReadChanges.Changes changes = context.callOnEventLoop(
                () -> new SourceClient(node.environment().scheduler(), node.rpc(), addresses)
                        .callLeader(new ReadChanges(statement.databaseName(), null, List.of(), PROBED_TABLET_COUNT))
                        .thenApply(this::checkOtherCluster));
        int nodeCount = node.metadata().getCachedNodes().size();
        for (ReadChanges.TableChange table : changes.changedTables()) {
            int count = replicaCount == 0 ? table.definition().replicaCount() : replicaCount;
            if (count > nodeCount) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Table '%s' would have replication_num=%d, but the cluster has nodeCount=%d; give the standby a lower one in its PROPERTIES"
                                .formatted(table.definition().name(), count, nodeCount));
            }
        }
        context.callCoordinator(
                new StandbyCommand.CreateStandby(UUID.randomUUID(), statement.databaseName(), addresses, replicaCount));
    }

    private ReadChanges.Changes checkOtherCluster(ReadChanges.Changes changes) {
        if (changes.source()
                .position()
                .cluster()
                .clusterId()
                .equals(node.coordinator().getPositionTracker().getClusterId())) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, "The source of a standby must be another cluster");
        }
        return changes;
    }

    private void promoteStandby(StandbyStatement.Promote statement, StatementContext context) {
        String name = statement.databaseName();
        String userName = context.getAccount().name();
        Promotion promotion = createPromotion(name, context);
        Optional<ListStandbys.Status> status =
                context.callCoordinator(new ListStandbys()).findStatus(name);
        status.map(ListStandbys.Status::unpurgedTableNames)
                .filter(names -> !names.isEmpty())
                .ifPresent(names -> context.addWarning(
                        "The source has purged %s, but this cluster has not; run ADMIN PURGE TABLE".formatted(names)));
        if (statement.force()) {
            context.callCoordinator(new StandbyCommand.PromoteStandby(UUID.randomUUID(), name, userName, null));
        } else {
            Standby standby = status.map(ListStandbys.Status::standby)
                    .filter(found -> found.phase() != Standby.Phase.STOPPING)
                    .orElseThrow(() -> new CinderException(
                            ErrorCode.INVALID_ARGUMENT, "Database '%s' is no standby".formatted(name)));
            if (standby.phase() == Standby.Phase.FOLLOWING) {
                context.beginChange();
                context.callOnEventLoop(() -> promotion.switchOver(standby, userName));
            }
        }
        context.callOnEventLoop(promotion::waitForLastLabels);
    }

    private Promotion createPromotion(String databaseName, StatementContext context) {
        return new Promotion(node, databaseName, context::checkNotCancelled);
    }

    private static List<Address> parseAddresses(String text) {
        try {
            List<Address> addresses = Splitter.on(',')
                    .trimResults()
                    .splitToStream(text)
                    .map(item -> Address.parse(item.substring(item.indexOf('=') + 1)))
                    .toList();
            checkArgument(addresses.size() <= MAX_ADDRESS_COUNT
                    && addresses.stream().noneMatch(address -> address.host().isEmpty()));
            return addresses;
        } catch (IllegalArgumentException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected up to %d addresses host:port of the source's coordinators, as in its setting 'coordinators', but got '%s'"
                            .formatted(MAX_ADDRESS_COUNT, text),
                    failure);
        }
    }

    private static int parseReplicaCount(Map<String, String> properties) {
        if (properties.isEmpty()) {
            return 0;
        }
        Integer count = Ints.tryParse(properties.getOrDefault(REPLICA_COUNT, ""));
        if (properties.size() > 1 || count == null || count < 1 || count > MAX_REPLICA_COUNT) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "The only property of a standby is %s, from 1 to %d".formatted(REPLICA_COUNT, MAX_REPLICA_COUNT));
        }
        return count;
    }
}
