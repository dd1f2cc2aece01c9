package io.cinder.protocol.standby;

import io.cinder.core.id.DatabaseId;
import java.util.UUID;

/// Identifies a round. The standby's coordinators refuse the commands of all but the running one.
public record RoundId(DatabaseId databaseId, UUID standbyId, long number) {
    /// Returns the user of the round's transactions, a name that no account can have.
    public String toUserName() {
        return "standby/%d/%d".formatted(databaseId.value(), number);
    }
}
