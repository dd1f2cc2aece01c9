package io.cinder.server.sql;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.FinalizeUpgrade;
import io.cinder.protocol.membership.GetSupportedFeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.membership.ListCoordinators.CoordinatorStatus;
import io.cinder.protocol.membership.MemberReleaseCheck;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.cinder.sql.statement.CoordinatorStatement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Lists, adds and drops coordinators, and finalizes upgrades. All of it needs ADMIN on `*.*`.
public final class CoordinatorExecutor implements StatementExecutor<CoordinatorStatement> {
    @Override
    public StatementResult executeStatement(CoordinatorStatement statement, StatementContext context) {
        context.getAccount().checkClusterAdministrator();
        return switch (statement) {
            case CoordinatorStatement.Add(String name, String address) -> {
                Address parsed = parseAddress(address);
                checkReleases(context, members -> MemberReleaseCheck.checkAddition(context.getRpc(), members, parsed));
                yield requestChange(new AddCoordinator(name, parsed), context);
            }
            case CoordinatorStatement.Drop(String name) -> {
                // The leader accepts an unknown name, because it cannot tell it from a repeated request.
                List<String> names = listCoordinators(context).stream()
                        .map(CoordinatorStatus::name)
                        .toList();
                if (!names.contains(name)) {
                    throw new CinderException(
                            ErrorCode.INVALID_ARGUMENT,
                            "Unknown coordinator '%s'; the members are %s".formatted(name, names));
                }
                checkReleases(context, members -> MemberReleaseCheck.checkRemoval(context.getRpc(), members, name));
                yield requestChange(new DropCoordinator(name), context);
            }
            case CoordinatorStatement.FinalizeUpgrade() -> finalizeUpgrade(context);
            case CoordinatorStatement.Show() ->
                new ResultTable<CoordinatorStatus>()
                        .addText("Name", CoordinatorStatus::name)
                        .addText("Address", status -> status.address().toString())
                        .addText("Role", status -> status.role().name())
                        .addText("Alive", status -> String.valueOf(status.responsive()))
                        .addNumber("LogIndex", CoordinatorStatus::logIndex)
                        .createResult(listCoordinators(context));
        };
    }

    /// The leader checks all other processes. One of level 1 lacks the handler, so the request would time out.
    private static StatementResult finalizeUpgrade(StatementContext context) {
        for (CoordinatorStatus member : listCoordinators(context)) {
            if (member.role() == ListCoordinators.Role.LEADER) {
                int level = context.callOnEventLoop(
                        () -> GetSupportedFeatureLevel.fetchLevel(context.getRpc(), member.address()));
                FeatureLevel.checkSupport(Map.of("coordinator " + member.name(), level), FeatureLevel.SUPPORTED);
            }
        }
        StatementResult result = requestChange(new FinalizeUpgrade(FeatureLevel.SUPPORTED), context);
        // The audit log may exist only now.
        context.beginChange();
        return result;
    }

    private static void checkReleases(
            StatementContext context, Function<List<CoordinatorStatus>, CompletableFuture<Empty>> check) {
        if (context.readCatalog().featureLevel() < FeatureLevel.LEVEL_2) {
            List<CoordinatorStatus> members = listCoordinators(context);
            context.callOnEventLoop(() -> check.apply(members));
        }
    }

    private static StatementResult requestChange(LeaderRequest<Empty> change, StatementContext context) {
        context.beginChange();
        context.callCoordinator(change);
        return StatementResult.DONE;
    }

    private static List<CoordinatorStatus> listCoordinators(StatementContext context) {
        return context.callCoordinator(new ListCoordinators()).coordinators();
    }

    private static Address parseAddress(String text) {
        try {
            return Address.parse(text);
        } catch (IllegalArgumentException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Expected HOST:PORT, but got '%s'".formatted(text), failure);
        }
    }
}
