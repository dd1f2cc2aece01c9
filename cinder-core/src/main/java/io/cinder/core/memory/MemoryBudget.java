package io.cinder.core.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/// The root of a process's [MemoryPool] tree, with one pool for each [MemoryShare]. Thread-safe.
public final class MemoryBudget {
    private final MemoryPolicy policy;
    private final Map<MemoryShare, MemoryPool> pools = new EnumMap<>(MemoryShare.class);

    public MemoryBudget(MemoryPolicy policy) {
        this.policy = policy;
        MemoryPool root = MemoryPool.createRoot("process", policy.getCapacityBytes());
        for (MemoryShare share : MemoryShare.values()) {
            String name = share.name().toLowerCase(Locale.ROOT);
            pools.put(share, root.createChild(name, policy.getGuaranteedBytes(share), policy.getLimitBytes(share)));
        }
    }

    public MemoryPolicy getPolicy() {
        return policy;
    }

    public MemoryPool getPool(MemoryShare share) {
        return requireNonNull(pools.get(share));
    }

    /// Returns the pool, owner and size of each reservation that holds memory outside the caches.
    public List<String> describeReservations() {
        return pools.entrySet().stream()
                .filter(entry -> !entry.getKey().isCache())
                .flatMap(entry -> entry.getValue().describeReservations().stream())
                .toList();
    }

    /// Throws if a process that should be idle holds memory outside its caches.
    public void checkNoLeaks() {
        List<String> reservations = describeReservations();
        checkState(reservations.isEmpty(), "Leaked reservations: %s", reservations);
    }
}
