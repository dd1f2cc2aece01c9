package io.cinder.server.standby;

import com.google.common.base.Joiner;
import io.cinder.core.schema.DataType;
import io.cinder.protocol.standby.ListStandbys;
import io.cinder.protocol.standby.Standby;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.RowFilter;
import java.util.List;
import java.util.Optional;

/// The result of `SHOW STANDBY`.
final class StandbyListing {
    private StandbyListing() {}

    static StatementResult createResult(
            List<ListStandbys.Status> databases, RowFilter filter, StatementContext context, long nowEpochMillis) {
        return new ResultTable<ListStandbys.Status>()
                .addText("Database", ListStandbys.Status::databaseName)
                .addText("State", StandbyListing::formatState)
                .addText("Writable", ListStandbys.Status::isWritable)
                .addText(
                        "Source",
                        status -> findStandby(status)
                                .map(standby -> Joiner.on(",").join(standby.addresses()))
                                .orElse(null))
                .addColumn(
                        "LagMs",
                        DataType.BIGINT,
                        status -> findStandby(status)
                                .filter(standby -> standby.phase() == Standby.Phase.FOLLOWING)
                                .map(standby -> Math.max(0, nowEpochMillis - standby.getSyncEpochMillis()))
                                .orElse(null))
                .addColumn(
                        "SourceVersion",
                        DataType.BIGINT,
                        status -> findCursor(status)
                                .map(cursor -> cursor.source().getLogIndex())
                                .orElse(null))
                .addTime(
                        "SourceTime",
                        status -> findCursor(status)
                                .map(cursor -> cursor.source().epochMillis())
                                .orElse(null))
                .addText(
                        "OmittedViews",
                        status -> findCursor(status)
                                .map(cursor -> String.join(", ", cursor.omittedViewNames()))
                                .orElse(""))
                .addText("UnpurgedTables", status -> String.join(", ", status.unpurgedTableNames()))
                .addText(
                        "Error",
                        status -> findStandby(status).map(Standby::error).orElse(""))
                .withTimeZone(context.getSession().getVariables().getTimeZone())
                .createResult(
                        databases.stream()
                                .filter(status -> context.getAccount().hasAnyPrivilege(status.databaseName()))
                                .toList(),
                        filter);
    }

    private static Optional<Standby> findStandby(ListStandbys.Status status) {
        return Optional.ofNullable(status.standby());
    }

    private static Optional<Standby.Cursor> findCursor(ListStandbys.Status status) {
        return findStandby(status).map(Standby::cursor);
    }

    private static String formatState(ListStandbys.Status status) {
        Standby standby = status.standby();
        if (standby == null) {
            return status.isWritable() ? "SOURCE" : "FENCED";
        }
        return switch (standby.phase()) {
            case FOLLOWING ->
                !standby.error().isEmpty() ? "FAILING" : standby.cursor() == null ? "COPYING" : "FOLLOWING";
            case PROMOTING, FORCING -> "PROMOTING";
            case STOPPING -> "STOPPING";
            case FENCING -> "FENCING";
        };
    }
}
