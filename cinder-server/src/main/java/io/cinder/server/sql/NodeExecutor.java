package io.cinder.server.sql;

import com.google.common.collect.Lists;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.membership.ListCoordinators.CoordinatorStatus;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.SetNodeMembership;
import io.cinder.sql.statement.NodeStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs [NodeStatement]s, which need ADMIN on `*.*`.
public final class NodeExecutor implements StatementExecutor<NodeStatement> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeExecutor.class);

    private static final ResultTable<List<String>> STOP_VERDICT = new ResultTable<List<String>>()
            .addText("Safe", List::isEmpty)
            .addText("Reason", reasons -> String.join("; ", reasons));

    @Override
    public StatementResult executeStatement(NodeStatement statement, StatementContext context) {
        context.getAccount().checkClusterAdministrator();
        return switch (statement.action()) {
            case DECOMMISSION -> setMembership(statement.names(), NodeMembership.DECOMMISSIONING, context);
            case CANCEL_DECOMMISSION -> setMembership(statement.names(), NodeMembership.ACTIVE, context);
            case DROP -> setMembership(statement.names(), NodeMembership.REMOVED, context);
            case CHECK_SAFE_TO_STOP -> checkSafeToStop(statement.names(), context);
        };
    }

    private static StatementResult setMembership(
            List<String> names, NodeMembership membership, StatementContext context) {
        context.callCoordinator(new SetNodeMembership(UUID.randomUUID(), names, membership));
        LOG.info("user={} set membership={} for nodes={}", context.getAccount().name(), membership, names);
        return StatementResult.DONE;
    }

    private static StatementResult checkSafeToStop(List<String> names, StatementContext context) {
        List<CoordinatorStatus> coordinators =
                context.callCoordinator(new ListCoordinators()).coordinators();
        List<String> coordinatorNames = Lists.transform(coordinators, CoordinatorStatus::name);
        List<String> registeredNames = Lists.transform(
                context.callCoordinator(new GetClusterStatus()).nodes(),
                node -> node.descriptor().name());
        // A node and a coordinator can have one name, such as that of their host. The leader refuses an unknown name.
        List<String> nodeNames = names.stream()
                .filter(name -> registeredNames.contains(name) || !coordinatorNames.contains(name))
                .toList();
        List<String> reasons = new ArrayList<>();
        if (names.stream().anyMatch(coordinatorNames::contains)) {
            findCoordinatorRisk(coordinators, names).ifPresent(reasons::add);
        }
        CountTabletsAtRisk.Response risk = context.callCoordinator(new CountTabletsAtRisk(nodeNames));
        if (risk.tabletCount() > 0) {
            reasons.add(describeTabletRisk(risk, context));
        }
        return STOP_VERDICT.createResult(List.of(reasons));
    }

    private static String describeTabletRisk(CountTabletsAtRisk.Response risk, StatementContext context) {
        Set<TableId> tableIds = Set.copyOf(risk.tableIds());
        String tableNames = VisibleTable.listTables(context.readCatalog(), context.getAccount()).stream()
                .filter(table -> tableIds.contains(table.descriptor().id()))
                .map(table -> table.databaseName() + "." + table.getName())
                .collect(Collectors.joining(", "));
        return "%d tablets would lack a majority of complete, responsive replicas%s"
                .formatted(
                        risk.tabletCount(),
                        tableNames.isEmpty() ? ", in the recycle bin or a restore" : ", in " + tableNames);
    }

    /// A restarted coordinator needs more than a bare majority to rejoin, so only one may be away at a time.
    private static Optional<String> findCoordinatorRisk(
            List<CoordinatorStatus> coordinators, List<String> stoppingNames) {
        List<CoordinatorStatus> voters = coordinators.stream()
                .filter(member -> member.role() != ListCoordinators.Role.LEARNER)
                .toList();
        long remainingCount = voters.stream()
                .filter(voter -> voter.responsive() && !stoppingNames.contains(voter.name()))
                .count();
        int requiredCount = Math.max(voters.size() - 1, voters.size() / 2 + 1);
        return remainingCount >= requiredCount
                ? Optional.empty()
                : Optional.of("%d responsive coordinators would remain, but %d are required"
                        .formatted(remainingCount, requiredCount));
    }
}
