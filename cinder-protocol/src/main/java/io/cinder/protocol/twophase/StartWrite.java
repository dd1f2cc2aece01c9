package io.cinder.protocol.twophase;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Makes `writer` the running write, if the transaction is unprepared and idle after `writeCount` writes.
///
/// @param targets the tables of the write, which join an extensible transaction; empty for its first table
@TypeId(262)
public record StartWrite(
        TransactionId transactionId,
        int writeCount,
        WriterId writer,
        @Nullable Addressing addressing,
        List<WriteTarget> targets)
        implements Command<TransactionStatus> {
    public StartWrite(TransactionId transactionId, int writeCount, WriterId writer) {
        this(transactionId, writeCount, writer, null, List.of());
    }
}
