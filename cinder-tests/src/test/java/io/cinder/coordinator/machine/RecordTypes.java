package io.cinder.coordinator.machine;

import com.google.common.collect.MoreCollectors;
import java.util.Arrays;

/// Gives tests of other packages the prefixes of [RecordType].
public final class RecordTypes {
    private RecordTypes() {}

    public static RecordType getByPrefix(byte prefix) {
        return Arrays.stream(RecordType.values())
                .filter(type -> type.getPrefix() == prefix)
                .collect(MoreCollectors.onlyElement());
    }
}
