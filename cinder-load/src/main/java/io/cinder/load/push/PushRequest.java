package io.cinder.load.push;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.load.admission.FlowKey;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// A push, without its body.
///
/// @param overwrite null for a push that adds rows
/// @param tableId the table for which the body was built; null to resolve `tableName` at the begin
public record PushRequest(
        String databaseName,
        String tableName,
        Label label,
        String userName,
        PushOptions options,
        LoadSource source,
        @Nullable Overwrite overwrite,
        @Nullable TableId tableId) {
    public PushRequest(String databaseName, String tableName, Label label, String userName, PushOptions options) {
        this(databaseName, tableName, label, userName, options, LoadSource.PUSH, null, null);
    }

    PushRequest withTable(String newDatabaseName, TableDescriptor table) {
        return new PushRequest(
                newDatabaseName, table.getName(), label, userName, options, source, overwrite, table.id());
    }

    FlowKey toFlowKey(OptionalLong declaredBytes) {
        return new FlowKey(userName, databaseName, tableName, FlowKey.SizeClass.of(declaredBytes));
    }

    TransactionRequest toTransactionRequest() {
        return new TransactionRequest(
                databaseName,
                tableName,
                label,
                userName,
                options.timeout(),
                source,
                overwrite,
                tableId,
                options.input().listChildTableNames());
    }
}
