package io.cinder.query.plan;

import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Expression;
import java.util.List;

/// A call of a window function.
///
/// @param frameStart the offset of the frame's first row from the current row
/// @param frameEnd the offset of its last row
/// @param includesPeers whether the offsets count from the rows that equal the current one in the order, as for RANGE
public record WindowCall(
        Kind kind,
        Expression argument,
        DataType type,
        List<OrderKey> partitionKeys,
        List<OrderKey> orderKeys,
        long frameStart,
        long frameEnd,
        boolean includesPeers) {
    /// An offset beyond any partition.
    public static final long UNBOUNDED = Integer.MAX_VALUE;

    public enum Kind {
        ROW_NUMBER,
        RANK,
        DENSE_RANK,
        NTILE,
        FIRST_VALUE,
        LAST_VALUE,
        COUNT,
        SUM,
        MIN,
        MAX
    }
}
