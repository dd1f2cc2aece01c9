package io.cinder.storage.store;

import java.util.ArrayDeque;
import java.util.Deque;

/// Holds each action until every online disk has completed a later round of checkpoints. It belongs to the event loop.

public final class CheckpointBarrier {
    private record WaitingAction(long roundNumber, Runnable action) {}

    private final Deque<WaitingAction> waitingActions = new ArrayDeque<>();
    private long nextRoundNumber = 1;

    /// Returns the number of a round that covers the current state.
    public long startRound() {
        return nextRoundNumber++;
    }

    public void completeRound(long roundNumber) {
        while (!waitingActions.isEmpty() && waitingActions.getFirst().roundNumber() <= roundNumber) {
            waitingActions.removeFirst().action().run();
        }
    }

    void addAction(Runnable action) {
        waitingActions.add(new WaitingAction(nextRoundNumber, action));
    }
}
