package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Takes parts from an [InputQueue] as fast as the budgets allow. It belongs to the event loop.
///
/// Memory for a part is requested only once its first bytes have arrived, and a part that then stalls is cut short if
/// other loads wait. So a stalled upload holds nothing of the [MemoryBudget].
final class InputFeeder {
    /// A load may always hold one chunk that arrives, one that is encoded and one that is replicated.
    private static final int GUARANTEED_CHUNK_COUNT = 3;

    /// One load may read ahead this fraction of the budget, so that its body arrives whole even if replicas are slow.
    private static final int READ_AHEAD_DIVISOR = 4;

    /// The approximate heap size of the objects of one load.
    private static final int LOAD_OVERHEAD_BYTES = 8 << 10;

    /// A part, and the bytes that the load's account holds for it.
    record ReservedPart(InputPart part, long reservedBytes) {}

    private enum State {
        IDLE,
        AWAITING_FIRST_BYTES,
        AWAITING_MEMORY,
        FILLING_PART,
        ENDED
    }

    private final PipelineContext context;
    private final int chunkBytes;
    private final InputQueue input;
    private final MemoryBudget.Account account;
    private final StreamBudget.Lease lease;
    private final int expansionFactor;
    private final Runnable onPart;
    private final Consumer<CinderException> onFailure;
    private final Queue<ReservedPart> parts = new ArrayDeque<>();
    private State state = State.IDLE;
    private long fillStartNanos;

    /// @param expansionFactor the bytes to reserve per input byte
    InputFeeder(
            PipelineContext context,
            InputQueue input,
            MemoryBudget.Account account,
            int expansionFactor,
            Runnable onPart,
            Consumer<CinderException> onFailure) {
        this.context = context;
        this.chunkBytes = context.config().chunkBytes();
        this.input = input;
        this.account = account;
        this.lease = context.streamBudget().openLease(onFailure);
        this.expansionFactor = expansionFactor;
        this.onPart = onPart;
        this.onFailure = onFailure;
    }

    @Nullable
    ReservedPart pollPart() {
        return parts.poll();
    }

    /// Accounts for what the stream keeps between chunks. It may fail the load.
    void setRetainedBytes(long retainedBytes) {
        lease.setSize(LOAD_OVERHEAD_BYTES
                + Math.min(2L * InputQueue.PREFETCH_BYTES, input.getMaxRemainingBytes())
                + retainedBytes);
    }

    /// Starts to read the next part, unless the load holds enough.
    void readAhead() {
        if (state == State.IDLE && mayReadAhead()) {
            state = State.AWAITING_FIRST_BYTES;
            lease.setIdle(true);
            input.requestBytes(Math.min(InputQueue.PREFETCH_BYTES, chunkBytes), this::requestMemory);
        }
    }

    void interruptIfStalled() {
        if (state == State.FILLING_PART
                && context.scheduler().getNanoTime() - fillStartNanos
                        >= context.config().stallTimeout().toNanos()) {
            input.interruptRequest();
        }
    }

    void close() {
        state = State.ENDED;
        input.close();
        lease.close();
        parts.forEach(reserved -> reserved.part().release());
        parts.clear();
    }

    private boolean mayReadAhead() {
        long heldBytes = account.getHeldBytes();
        return heldBytes < (long) GUARANTEED_CHUNK_COUNT * chunkBytes
                || (context.memoryBudget().hasSpareCapacity()
                        && heldBytes < context.config().memoryBudgetBytes() / READ_AHEAD_DIVISOR);
    }

    private void requestMemory() {
        if (state == State.AWAITING_FIRST_BYTES) {
            state = State.AWAITING_MEMORY;
            lease.setIdle(false);
            long grantedBytes = computeReservation(Math.min(chunkBytes, input.getMaxRemainingBytes()));
            account.requestBytes(grantedBytes, () -> fillPart(grantedBytes));
        }
    }

    private void fillPart(long grantedBytes) {
        state = State.FILLING_PART;
        fillStartNanos = context.scheduler().getNanoTime();
        lease.setIdle(true);
        input.requestBytes(chunkBytes, () -> takePart(grantedBytes));
    }

    private void takePart(long grantedBytes) {
        if (state != State.FILLING_PART) {
            return;
        }
        InputPart part;
        try {
            part = input.takePart(chunkBytes);
        } catch (CinderException failure) {
            onFailure.accept(failure);
            return;
        }
        state = part.isLast() ? State.ENDED : State.IDLE;
        lease.setIdle(false);
        long reservedBytes = computeReservation(part.memoryBytes());
        parts.add(new ReservedPart(part, reservedBytes));
        account.addBytes(reservedBytes - grantedBytes);
        onPart.run();
    }

    private long computeReservation(long inputBytes) {
        return Math.max(inputBytes, Math.min(chunkBytes, inputBytes * expansionFactor));
    }
}
