package io.cinder.bench.distributed;

import com.google.common.base.Splitter;
import io.cinder.tools.support.Quantities;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// A period with constant rates, which are those of all clients together.
///
/// @param fileCount the objects of a file load that starts with this phase; 0 for none
record Phase(
        String name,
        Duration duration,
        double pushesPerSecond,
        Map<QueryKind, Double> queriesPerSecond,
        long eventBytesPerSecond,
        int fileCount) {
    static final String SYNTAX =
            "name=NAME,duration=60s and any of pushes, top-products, store-hours, store-minute, receipts and categories (a second), full-scans (at a time), events (such as 100MB, a second) and files (a count)";

    static final class Converter implements ITypeConverter<Phase> {
        @Override
        public Phase convert(String text) {
            Map<String, String> values =
                    new HashMap<>(Splitter.on(',').withKeyValueSeparator('=').split(text));
            String name = values.remove("name");
            String duration = values.remove("duration");
            Map<QueryKind, Double> queryRates = new EnumMap<>(QueryKind.class);
            for (QueryKind kind : QueryKind.values()) {
                queryRates.put(kind, Double.valueOf(removeValue(values, kind.getOptionName())));
            }
            double pushRate = Double.parseDouble(removeValue(values, "pushes"));
            long eventRate = new Quantities.SizeConverter().convert(removeValue(values, "events"));
            int fileCount = Integer.parseInt(removeValue(values, "files"));
            if (name == null || duration == null || !values.isEmpty()) {
                throw new TypeConversionException("'%s' is not a phase: expected %s".formatted(text, SYNTAX));
            }
            return new Phase(name, Quantities.parseDuration(duration), pushRate, queryRates, eventRate, fileCount);
        }

        private static String removeValue(Map<String, String> values, String key) {
            return Objects.requireNonNullElse(values.remove(key), "0");
        }
    }
}
