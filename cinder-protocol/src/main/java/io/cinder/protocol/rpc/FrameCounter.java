package io.cinder.protocol.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/// Counts the frames that a process sends, by message type. A response counts for its request. Thread-safe.
public final class FrameCounter {
    /// Receives the totals of one message type.
    public interface Visitor {
        void visitType(String typeName, long frameCount, long sizeBytes);
    }

    private record Totals(LongAdder frameCount, LongAdder sizeBytes) {}

    private final Map<String, Totals> totalsByType = new ConcurrentHashMap<>();

    void recordFrame(String typeName, long sizeBytes) {
        Totals totals = totalsByType.computeIfAbsent(typeName, _ -> new Totals(new LongAdder(), new LongAdder()));
        totals.frameCount().increment();
        totals.sizeBytes().add(sizeBytes);
    }

    public void visitTypes(Visitor visitor) {
        totalsByType.forEach((typeName, totals) -> visitor.visitType(
                typeName, totals.frameCount().sum(), totals.sizeBytes().sum()));
    }
}
