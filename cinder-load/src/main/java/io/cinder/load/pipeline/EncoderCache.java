package io.cinder.load.pipeline;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cinder.format.InputOptions;
import io.cinder.protocol.metadata.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Keeps the encoders of pushes, whose clients send the same options with every batch. Thread-safe.
final class EncoderCache {
    /// An entry takes about 200 bytes per column and 20 per character of its options, so this is about 10 MB.
    private static final long MAX_WEIGHT = 500_000;

    private static final int WEIGHT_PER_COLUMN = 10;

    private record Key(InputOptions options, List<TableDefinition> tables) {
        int getWeight() {
            return options.toString().length()
                    + WEIGHT_PER_COLUMN
                            * tables.stream()
                                    .mapToInt(table -> table.schema().columns().size())
                                    .sum();
        }
    }

    private record Entry(Key key, RowEncoder encoder) {}

    private final Cache<Key, RowEncoder> encoders = CacheBuilder.newBuilder()
            .maximumWeight(MAX_WEIGHT)
            .<Key, RowEncoder>weigher((key, _) -> key.getWeight())
            .build();

    /// Consecutive pushes mostly have the same two objects, which compare far faster than they hash.
    private volatile @Nullable Entry lastEntry;

    /// Returns null unless the encoder is cached.
    @Nullable
    RowEncoder findEncoder(InputOptions options, List<TableDefinition> tables) {
        var key = new Key(options, tables);
        Entry last = lastEntry;
        if (last != null && last.key().equals(key)) {
            return last.encoder();
        }
        RowEncoder encoder = encoders.getIfPresent(key);
        if (encoder != null) {
            lastEntry = new Entry(key, encoder);
        }
        return encoder;
    }

    /// Never keeps an encoder in which `NOW()` has become a constant.
    RowEncoder getEncoder(InputOptions options, List<TableDefinition> tables, Instant currentTime) {
        RowEncoder encoder = findEncoder(options, tables);
        if (encoder != null) {
            return encoder;
        }
        encoder = new RowEncoder(options, tables, Map.of(), currentTime);
        if (!encoder.readsCurrentTime()) {
            encoders.put(new Key(options, tables), encoder);
        }
        return encoder;
    }
}
