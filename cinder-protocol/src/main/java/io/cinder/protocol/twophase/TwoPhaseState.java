package io.cinder.protocol.twophase;

import io.cinder.protocol.transaction.CommitTransaction;
import org.jspecify.annotations.Nullable;

/// The replicated state of an open two-phase transaction, from which any node can continue it.
///
/// @param commit the manifest of the finished writes, without acknowledgements
/// @param writeCount the number of finished writes; it tells a current command from a delayed copy
/// @param writer the running write. Writes exclude each other, because each continues the segment indexes of the last.
public record TwoPhaseState(
        CommitTransaction commit, int writeCount, @Nullable WriterId writer, boolean prepared) {}
