package io.cinder.load.push;

import io.cinder.core.id.Label;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.transaction.LoadSource;

/// A push, without its body.
public record PushRequest(
        String databaseName, String tableName, Label label, String userName, PushOptions options, LoadSource source) {
    public PushRequest(String databaseName, String tableName, Label label, String userName, PushOptions options) {
        this(databaseName, tableName, label, userName, options, LoadSource.PUSH);
    }

    TransactionRequest toTransactionRequest() {
        return new TransactionRequest(databaseName, tableName, label, userName, options.timeout(), source);
    }
}
