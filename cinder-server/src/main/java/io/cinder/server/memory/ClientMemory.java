package io.cinder.server.memory;

import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;

/// The budgets that the HTTP and MySQL clients of a process share.
///
/// @param preparedStatements has a lower limit, because connection pools hold their statements indefinitely
public record ClientMemory(
        ConnectionBudget connections,
        StatementBudget requests,
        StatementBudget preparedStatements,
        TokenBudget tokens) {
    public static ClientMemory createIn(MemoryBudget memory) {
        MemoryPool share = memory.getPool(MemoryShare.STATEMENT);
        long guaranteedBytes = share.getGuaranteedBytes() / 4;
        // The other children keep their guarantees.
        long limitBytes = share.getLimitBytes() - 3 * guaranteedBytes;
        return new ClientMemory(
                new ConnectionBudget(memory.getPool(MemoryShare.CONNECTION)),
                new StatementBudget(share.createChild("statement_text", guaranteedBytes, limitBytes)),
                new StatementBudget(
                        share.createChild("prepared_statement", guaranteedBytes / 2, share.getLimitBytes() / 2)),
                new TokenBudget(
                        share.createChild("small_statement_tokens", guaranteedBytes, limitBytes),
                        share.createChild("large_statement_tokens", guaranteedBytes, limitBytes),
                        share.createChild("listing_reserve", guaranteedBytes / 2, guaranteedBytes / 2)));
    }
}
