package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.List;
import java.util.UUID;

/// `REVERT LOAD`: removes all rows of committed loads. Their labels stay committed.
@TypeId(103)
public record RevertLoads(UUID requestId, List<Load> loads) implements DdlCommand {
    /// Keeps the command below 1 MB, and within tens of milliseconds.
    public static final int MAX_LOAD_COUNT = 5_000;

    public record Load(TableId tableId, Label label, TransactionId transactionId) {}
}
