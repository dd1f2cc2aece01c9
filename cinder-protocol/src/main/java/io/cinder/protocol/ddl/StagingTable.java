package io.cinder.protocol.ddl;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The name under which `CREATE TABLE ... AS` fills its table. No statement can choose such a name. It contains the
/// statement's timeout, after which the coordinators drop the table, because its node has failed.
public final class StagingTable {
    private static final Pattern NAME = Pattern.compile("#staging-(\\d{1,15})s-.*");

    private StagingTable() {}

    public static String createName(UUID id, Duration timeout) {
        return "#staging-%ds-%s".formatted(timeout.toSeconds() + 1, id);
    }

    /// Returns nothing for the name of an ordinary table.
    public static Optional<Duration> findTimeout(String tableName) {
        Matcher matcher = NAME.matcher(tableName);
        return matcher.matches() ? Optional.of(Duration.ofSeconds(Long.parseLong(matcher.group(1)))) : Optional.empty();
    }
}
