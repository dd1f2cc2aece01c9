package io.cinder.coordinator.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A key of a [KeyValueStore], for use in hash maps. Its order is that of the store.
public final class StoreKey implements Comparable<StoreKey> {
    /// With the 31 of `Arrays.hashCode`, consecutive big-endian numbers would collide.
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private final int hash;

    /// @param bytes must not change afterwards
    public StoreKey(byte[] bytes) {
        this.bytes = bytes;
        long sum = 0;
        int index = 0;
        for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
            sum = Long.rotateLeft((sum + (long) LONGS.get(bytes, index)) * HASH_MULTIPLIER, Integer.SIZE);
        }
        for (; index < bytes.length; index++) {
            sum = (sum + bytes[index]) * HASH_MULTIPLIER;
        }
        this.hash = Long.hashCode(sum);
    }

    public byte[] getBytes() {
        return bytes;
    }

    @Override
    public int compareTo(StoreKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoreKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
