package io.cinder.query.operator;

import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
/// The rows of a [PlanNode.Broadcast]. Unless [#tryEncodeRows] succeeds, it returns all of them as batches.

final class BroadcastInput implements Operator {
    /// Repeated strings can make a batch far larger once it is encoded, so the limit is checked for each part.
    private static final int MAX_PART_BYTES = 256 << 10;

    private final Operator input;
    private final List<DataType> types;
    private final MemoryAccount memory;
    private Operator output;

    BroadcastInput(Operator input, List<DataType> types, MemoryAccount memory) {
        this.input = input;
        this.types = types;
        this.memory = memory;
        output = input;
    }

    /// Returns all rows, or null as soon as those read so far fail `isWithinLimit`. Blocks.
    PlanNode.@Nullable EncodedRows tryEncodeRows(Predicate<PlanNode.EncodedRows> isWithinLimit) {
        List<ByteBuffer> parts = new ArrayList<>();
        long rowCount = 0;
        for (ColumnBatch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
            int earlierPartCount = parts.size();
            rowCount += batch.getRowCount();
            for (Iterator<BatchCodec.Part> unread = BatchCodec.splitBatch(batch, MAX_PART_BYTES); unread.hasNext(); ) {
                parts.add(EncodedBatches.encodePart(unread.next(), memory));
                if (!isWithinLimit.test(new PlanNode.EncodedRows(types, parts, rowCount))) {
                    output = Operator.concatenateOperators(List.of(
                            new EncodedBatches(parts.subList(0, earlierPartCount), types, memory.openChild()),
                            new SliceOperator(batch),
                            input));
                    return null;
                }
            }
        }
        return new PlanNode.EncodedRows(types, parts, rowCount);
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        ColumnBatch batch = output.readBatch();
        if (batch == null) {
            memory.close();
        }
        return batch;
    }
}
