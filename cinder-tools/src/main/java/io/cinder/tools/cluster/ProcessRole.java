package io.cinder.tools.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// The kind of a server process.
public enum ProcessRole {
    COORDINATOR,
    NODE;

    /// Returns the command that runs such a process, which is also its role in `cluster.json`.
    @JsonValue
    public String getCommandName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
