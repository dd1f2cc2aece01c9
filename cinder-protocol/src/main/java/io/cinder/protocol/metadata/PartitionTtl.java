package io.cinder.protocol.metadata;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The table property `partition_ttl`: how long after the end of its period a partition is dropped.
public record PartitionTtl(int amount, ChronoUnit unit) {
    public static final String PROPERTY = "partition_ttl";

    private static final Pattern SYNTAX = Pattern.compile("([1-9]\\d{0,4}) +(HOUR|DAY|WEEK|MONTH|YEAR)S?");

    /// Returns nothing for a table that keeps its partitions, and throws if the property is invalid.
    public static Optional<PartitionTtl> findIn(TableDefinition table) {
        return Optional.ofNullable(table.properties().get(PROPERTY)).map(text -> {
            Matcher matcher = SYNTAX.matcher(text.toUpperCase(Locale.ROOT));
            if (!matcher.matches() || table.schema().partitioning() == null) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s='%s' is invalid: it needs a partitioned table, and a count of HOUR, DAY, WEEK, MONTH or YEAR, as in '90 DAY'"
                                .formatted(PROPERTY, text));
            }
            return new PartitionTtl(Integer.parseInt(matcher.group(1)), ChronoUnit.valueOf(matcher.group(2) + "S"));
        });
    }
}
