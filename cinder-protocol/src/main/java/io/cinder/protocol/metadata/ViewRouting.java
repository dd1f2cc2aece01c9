package io.cinder.protocol.metadata;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// States where the deltas of a view partition go.
///
/// @param spreads in the order of their creation; they are only appended
/// @param bufferingReplicas only those that differ from the default
public record ViewRouting(List<ViewSpread> spreads, List<BufferingReplicas> bufferingReplicas) {
    public static final ViewRouting DEFAULT = new ViewRouting(List.of(), List.of());

    public BufferingReplicas getBufferingReplicas(int bucket) {
        for (BufferingReplicas replicas : bufferingReplicas) {
            if (replicas.bucket() == bucket) {
                return replicas;
            }
        }
        return BufferingReplicas.of(bucket, BufferingReplicas.DEFAULT_NUMBERS);
    }

    public ViewRouting addSpread(ViewSpread spread) {
        return new ViewRouting(
                ImmutableList.<ViewSpread>builder().addAll(spreads).add(spread).build(), bufferingReplicas);
    }

    /// Replaces the entries for the buckets of `changed`.
    public ViewRouting replaceBufferingReplicas(List<BufferingReplicas> changed) {
        Map<Integer, BufferingReplicas> byBucket = new TreeMap<>();
        Iterables.concat(bufferingReplicas, changed).forEach(replicas -> byBucket.put(replicas.bucket(), replicas));
        byBucket.values()
                .removeIf(replicas ->
                        replicas.equals(BufferingReplicas.of(replicas.bucket(), BufferingReplicas.DEFAULT_NUMBERS)));
        return new ViewRouting(spreads, List.copyOf(byBucket.values()));
    }
}
