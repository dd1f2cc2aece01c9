package io.cinder.load.transaction;

import io.cinder.core.id.Label;
import io.cinder.protocol.transaction.LoadSource;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// What a load states when it begins.
///
/// @param label null for a load that stores no label
/// @param timeout the coordinator aborts the transaction after this time
public record TransactionRequest(
        String databaseName,
        String tableName,
        @Nullable Label label,
        String userName,
        Duration timeout,
        LoadSource source) {}
