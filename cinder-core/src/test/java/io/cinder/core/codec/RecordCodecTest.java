package io.cinder.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    record Scalars(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int count,
            long total,
            float ratio,
            double mean,
            String text,
            UUID uuid,
            Duration timeout,
            Instant time,
            BitSet bits,
            ErrorCode code,
            byte[] bytes,
            int[] ints,
            long[] longs) {}

    record Containers(
            List<@Nullable String> texts,
            Set<NodeId> nodeIds,
            Map<String, List<Long>> values,
            @Nullable Long total,
            long @Nullable [] longs) {}

    sealed interface Tree {}

    @TypeId(1)
    record Leaf(ByteBuffer bytes) implements Tree {}

    @TypeId(200)
    record Branch(List<Tree> children, String name) implements Tree {}

    interface Operation<R> {
        R result();
    }

    @TypeId(7)
    record Rename(String result) implements Operation<String> {}

    record Entry(Operation<?> operation) {}

    record OldItem(int count) {}

    record NewItem(
            int count,
            long total,
            String name,
            List<String> tags,
            @Nullable ErrorCode code,
            TableId tableId) {}

    record OldList(List<OldItem> items, String name) {}

    record NewList(List<NewItem> items, String name) {}

    private static final RecordCodec<Tree> TREE_CODEC = RecordCodec.of(Tree.class);

    @Test
    void preservesExtremeScalarValues() {
        var value = new Scalars(
                true,
                Byte.MIN_VALUE,
                Short.MAX_VALUE,
                Character.MAX_VALUE,
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                0.1f,
                -0.0,
                "größe",
                new UUID(-1, 2),
                Duration.ofNanos(-1),
                Instant.MAX,
                BitSet.valueOf(new long[] {5, 1}),
                ErrorCode.TIMEOUT,
                new byte[] {-1, 0},
                new int[] {-1, Integer.MAX_VALUE},
                new long[] {Long.MAX_VALUE});
        var codec = RecordCodec.of(Scalars.class);
        assertThat(codec.decode(codec.encode(value))).usingRecursiveComparison().isEqualTo(value);
    }

    @Test
    void preservesOrderAndNullsOfContainers() {
        var nodeIds = new LinkedHashSet<>(List.of(new NodeId(9), new NodeId(1), new NodeId(5)));
        var value = new Containers(Arrays.asList("a", null), nodeIds, Map.of("key", List.of(1L)), null, null);
        var codec = RecordCodec.of(Containers.class);
        Containers decoded = codec.decode(codec.encode(value));
        assertThat(decoded).isEqualTo(value);
        assertThat(decoded.nodeIds()).containsExactlyElementsOf(nodeIds);
    }

    @Test
    void writesSpecifiedBytes() {
        assertThat(RecordCodec.of(TabletId.class).encode(new TabletId(3))).containsExactly(6);
        var codec = RecordCodec.of(Entry.class, List.of(Rename.class));
        byte[] expected = {4, 7, 2, 1, 'x'};
        assertThat(codec.encode(new Entry(new Rename("x")))).isEqualTo(expected);
        assertThat(codec.decode(expected)).isEqualTo(new Entry(new Rename("x")));
    }

    @Test
    void skipsOrDefaultsTrailingComponents() {
        var oldCodec = RecordCodec.of(OldList.class);
        var newCodec = RecordCodec.of(NewList.class);
        var oldValue = new OldList(List.of(new OldItem(4)), "list");
        var newValue = new NewList(
                List.of(new NewItem(4, 5, "name", List.of("tag"), ErrorCode.TIMEOUT, new TableId(1))), "list");
        assertThat(oldCodec.decode(newCodec.encode(newValue))).isEqualTo(oldValue);
        assertThat(newCodec.decode(oldCodec.encode(oldValue)))
                .isEqualTo(new NewList(List.of(new NewItem(4, 0, "", List.of(), null, new TableId(0))), "list"));
    }

    @Test
    void sharesLargeBuffersWithoutMovingThem() {
        byte[] bytes = new byte[100_000];
        ByteBuffer large = ByteBuffer.wrap(bytes).position(10);
        Tree tree = new Branch(List.of(new Leaf(large), new Branch(List.of(new Leaf(large)), "inner")), "outer");
        List<ByteBuffer> parts = TREE_CODEC.encodeToBuffers(tree);
        new Random(1).nextBytes(bytes);

        byte[] expected = TREE_CODEC.encode(tree);
        ByteBuffer concatenation = ByteBuffer.allocate(expected.length);
        parts.forEach(concatenation::put);
        assertThat(concatenation.flip()).isEqualTo(ByteBuffer.wrap(expected));
        assertThat(TREE_CODEC.decode(concatenation)).isEqualTo(tree);
        assertThat(large.position()).isEqualTo(10);
    }

    @Test
    void rejectsTruncatedInputAndOversizedCounts() {
        byte[] bytes = TREE_CODEC.encode(new Branch(List.of(new Leaf(ByteBuffer.allocate(200))), "name"));
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> TREE_CODEC.decode(truncated)).isInstanceOf(CinderException.class);
        }
        assertThatThrownBy(() -> RecordCodec.of(OldList.class).decode(new byte[] {5, -1, -1, -1, -1, 7}))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining("count=2147483647");
    }
}
