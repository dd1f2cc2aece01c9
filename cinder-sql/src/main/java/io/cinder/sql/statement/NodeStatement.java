package io.cinder.sql.statement;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A statement that removes nodes or prepares for stopping processes. `BACKEND` is Doris's word for `NODE`.
///
///     ALTER SYSTEM DECOMMISSION NODE "name", ...
///     CANCEL DECOMMISSION NODE "name", ...
///     ALTER SYSTEM DROP NODE "name", ...
///     ADMIN CHECK SAFE TO STOP "name", ...
public record NodeStatement(Action action, List<String> names) {
    public enum Action {
        DECOMMISSION,
        CANCEL_DECOMMISSION,
        DROP,
        CHECK_SAFE_TO_STOP
    }

    public static Optional<NodeStatement> parseStatement(TokenCursor tokens) {
        tokens.refuse(
                "a node joins when it starts with the cluster secret",
                "ALTER SYSTEM ADD NODE",
                "ALTER SYSTEM ADD BACKEND");
        return Optional.ofNullable(parseAction(tokens))
                .map(action -> new NodeStatement(action, tokens.parseList(tokens::parseIdentifierOrString)));
    }

    private static @Nullable Action parseAction(TokenCursor tokens) {
        if (tokens.accept("ALTER SYSTEM DECOMMISSION NODE", "ALTER SYSTEM DECOMMISSION BACKEND")) {
            return Action.DECOMMISSION;
        }
        if (tokens.accept("CANCEL DECOMMISSION NODE", "CANCEL DECOMMISSION BACKEND")) {
            return Action.CANCEL_DECOMMISSION;
        }
        if (tokens.accept("ALTER SYSTEM DROP NODE", "ALTER SYSTEM DROP BACKEND")) {
            return Action.DROP;
        }
        return tokens.accept("ADMIN CHECK SAFE TO STOP") ? Action.CHECK_SAFE_TO_STOP : null;
    }
}
