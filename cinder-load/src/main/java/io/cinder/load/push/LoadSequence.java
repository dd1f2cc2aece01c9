package io.cinder.load.push;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.twophase.TwoPhaseState;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Tells a new load of a two-phase transaction from a repeated one.
///
/// @param status the transaction before the load. A write starts only if no other has finished since.
/// @param sequenceNumber the number of loads that the client has sent before this one; null if it does not count them
record LoadSequence(TransactionStatus status, @Nullable Integer sequenceNumber) {
    /// Returns whether the client repeats a finished load, whose payload is then only compared.
    boolean isRetry() {
        return sequenceNumber != null
                && status.progress() != null
                && sequenceNumber < getState().writeCount();
    }

    Optional<CinderException> findGapError() {
        if (sequenceNumber == null
                || status.progress() == null
                || sequenceNumber <= getState().writeCount()) {
            return Optional.empty();
        }
        return Optional.of(new CinderException(
                ErrorCode.INVALID_TRANSACTION_STATE,
                "transactionId=%s expects sequence_number=%d, but the load has %d"
                        .formatted(status.id(), getState().writeCount(), sequenceNumber)));
    }

    /// Without a sequence number, an identical load may be a retry or new rows, so it can be neither added nor skipped.
    Optional<CinderException> findPayloadError(Fingerprint fingerprint, long rowCount) {
        TwoPhaseState state = getState();
        if (isRetry() && !state.hasPayload(requireNonNull(sequenceNumber), fingerprint)) {
            return Optional.of(new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "transactionId=%s already has a load with sequence_number=%d, and no record of this payload; this request loaded nothing"
                            .formatted(status.id(), sequenceNumber)));
        }
        if (sequenceNumber == null
                && rowCount > 0
                && IntStream.range(0, state.writeCount()).anyMatch(index -> state.hasPayload(index, fingerprint))) {
            return Optional.of(new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "The load is identical to an earlier one of transactionId=%s, which is therefore aborted. Begin again, and number the loads from 0 in the header sequence_number"
                            .formatted(status.id())));
        }
        return Optional.empty();
    }

    private TwoPhaseState getState() {
        return requireNonNull(status.progress()).state();
    }
}
