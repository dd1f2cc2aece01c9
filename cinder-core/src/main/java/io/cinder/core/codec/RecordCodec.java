package io.cinder.core.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/// Encodes records for the network and for storage. Immutable and thread-safe. Deriving a codec uses reflection, so
/// create it once.
///
///     Record     := lengthBytes:varint component*     (in declaration order)
///     Identifier := value                             (a record whose only component is `int value` or `long value`)
///     Interface  := typeId:varint Record              (see TypeId)
///     Nullable   := 0 | 1 value
///     Integer    := zigzag varint                     (also boolean and char)
///     Float      := IEEE 754 binary64, big-endian
///     Bytes      := lengthBytes:varint byte*          (byte[], ByteBuffer, BitSet, UTF-8 strings and enum names)
///     Collection := count:varint element*             (List, Set, int[], long[]; a Map's elements are key value)
///     Time       := seconds:Integer nanos:Integer     (Duration, Instant)
///     UUID       := 16 bytes, big-endian
///
/// The enclosing file or connection provides the checksum and the format version.
///
/// A record other than an identifier can gain trailing components. An old reader skips them. A new reader gives a
/// missing one null if it is `@Nullable`, and otherwise zero, false or the empty value. Enums and interfaces have no
/// empty value, so an added component of such a type must be `@Nullable`.
public final class RecordCodec<T> {
    /// The highest number of nested records. Keeps malformed input for a recursive type from overflowing the stack.
    public static final int MAX_DEPTH = 500;

    private final Class<T> type;
    private final ValueCodec codec;

    private RecordCodec(Class<T> type, ValueCodec codec) {
        this.type = type;
        this.codec = codec;
    }

    /// Derives the codec of a record, or of a sealed interface of records.
    public static <T> RecordCodec<T> of(Class<T> type) {
        return of(type, List.of());
    }

    /// Derives a codec in which each interface that is not sealed has those of `subtypes` that implement it.
    ///
    /// @param subtypes records, or sealed interfaces of records
    public static <T> RecordCodec<T> of(Class<T> type, Collection<? extends Class<?>> subtypes) {
        return new RecordCodec<>(type, new CodecFactory(subtypes).getCodec(type));
    }

    public byte[] encode(T value) {
        var writer = new ValueWriter(/* sharesLargeBuffers= */ false);
        codec.writeValue(writer, value);
        return writer.toByteArray();
    }

    /// Returns buffers whose concatenation equals [#encode]. Large `ByteBuffer` components are shared, not copied.
    public List<ByteBuffer> encodeToBuffers(T value) {
        var writer = new ValueWriter(/* sharesLargeBuffers= */ true);
        codec.writeValue(writer, value);
        return writer.toBuffers();
    }

    public T decode(byte[] bytes) {
        return decode(ByteBuffer.wrap(bytes));
    }

    /// Decodes all remaining bytes without moving the position. `ByteBuffer` components share the array of `bytes`.
    ///
    /// @throws CinderException with `CORRUPT_DATA` if the bytes are not one encoded value
    public T decode(ByteBuffer bytes) {
        return decode(bytes, MAX_DEPTH);
    }

    /// Like [#decode(ByteBuffer)], with another limit than [#MAX_DEPTH].
    public T decode(ByteBuffer bytes, int maxDepth) {
        var reader = new ValueReader(bytes, maxDepth);
        try {
            T value = type.cast(requireNonNull(codec.readValue(reader)));
            checkArgument(!reader.hasRemaining(), "bytes follow the value");
            return value;
        } catch (RuntimeException failure) {
            // Constructors validate their components, so malformed input can cause any runtime exception.
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Cannot decode type=%s from sizeBytes=%d: %s".formatted(type.getName(), bytes.remaining(), failure),
                    failure);
        }
    }
}
