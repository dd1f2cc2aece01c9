package io.cinder.protocol.twophase;

import io.cinder.core.id.Fingerprint;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.ViewDeltas;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The replicated state of an open two-phase transaction, from which any node can continue it.
///
/// @param commit the manifest of the finished writes, without acknowledgements
/// @param writeCount the number of finished writes; it tells a current command from a delayed copy
/// @param writer the running write. Writes exclude each other, because each continues the segment indexes of the last.
/// @param payloadHashes the low fingerprint bits of the writes that finished at feature level 2 or later, oldest first
/// @param addressing that of the first write or prepare at feature level 3 or later; null before it
/// @param preparedTimeout the last one of the begin and the writes, from feature level 3; it applies if the prepare has
/// none
public record TwoPhaseState(
        CommitTransaction commit,
        int writeCount,
        @Nullable WriterId writer,
        boolean prepared,
        List<Long> payloadHashes,
        @Nullable Addressing addressing,
        @Nullable Duration preparedTimeout) {
    /// Returns whether the finished write with `writeIndex` is known to have had this payload.
    public boolean hasPayload(int writeIndex, Fingerprint fingerprint) {
        int hashIndex = writeIndex - (writeCount - payloadHashes.size());
        return hashIndex >= 0
                ? payloadHashes.get(hashIndex) == fingerprint.lowBits()
                : writeCount == 1 && commit.fingerprint().equals(fingerprint);
    }

    public TwoPhaseState withWriter(WriterId newWriter) {
        return new TwoPhaseState(commit, writeCount, newWriter, false, payloadHashes, addressing, preparedTimeout);
    }

    /// Returns this state with `writes`, which have no other manifests than its own.
    public TwoPhaseState withWrites(List<TableWrite> writes) {
        var extended = CommitTransaction.of(
                commit.transactionId(),
                commit.label(),
                commit.fingerprint(),
                commit.counters(),
                writes,
                List.of(),
                null);
        return new TwoPhaseState(extended, writeCount, writer, prepared, payloadHashes, addressing, preparedTimeout);
    }

    /// @param viewDeltas replaces those of the commit
    public TwoPhaseState toPrepared(@Nullable ViewDeltas viewDeltas) {
        return new TwoPhaseState(
                commit.withViewDeltas(viewDeltas), writeCount, null, true, payloadHashes, addressing, preparedTimeout);
    }

    public TwoPhaseState withAddressing(@Nullable Addressing newAddressing) {
        return new TwoPhaseState(commit, writeCount, writer, prepared, payloadHashes, newAddressing, preparedTimeout);
    }
}
