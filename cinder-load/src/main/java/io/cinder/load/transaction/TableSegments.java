package io.cinder.load.transaction;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.storage.segment.EncodedSegment;
import java.util.List;
import java.util.stream.IntStream;

/// Segments for one table of a [LoadTransaction].
public record TableSegments(TableId tableId, List<EncodedSegment> segments) {
    /// Returns one element for each of `tables`, with the segments whose [EncodedSegment#tableIndex] is its index.
    public static List<TableSegments> groupByTable(List<TableDescriptor> tables, List<EncodedSegment> segments) {
        if (tables.size() == 1) {
            return List.of(new TableSegments(tables.getFirst().id(), segments));
        }
        ListMultimap<Integer, EncodedSegment> segmentsByTable = Multimaps.index(segments, EncodedSegment::tableIndex);
        return IntStream.range(0, tables.size())
                .mapToObj(index -> new TableSegments(tables.get(index).id(), segmentsByTable.get(index)))
                .toList();
    }
}
