package io.cinder.protocol.correction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transaction.CommittedLoad;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// `DELETE`: removes the rows that satisfy `predicate` and were committed before this command.
///
/// @param label makes a repeat with the same `fingerprint` succeed without effect
/// @param fingerprint from [#computeFingerprint]
/// @param matchedLoads null if unknown, as before feature level 3
@TypeId(104)
public record DeleteRows(
        UUID requestId,
        TableId tableId,
        RowPredicate predicate,
        @Nullable Label label,
        Fingerprint fingerprint,
        @Nullable MatchedLoads matchedLoads)
        implements DdlCommand {
    /// The loads with a row that satisfied the predicate at `snapshotIndex`.
    ///
    /// @param omittedThroughId `ids` may lack the IDs up to this one; null if it is complete
    public record MatchedLoads(
            long snapshotIndex,
            TransactionSet ids,
            @Nullable TransactionId omittedThroughId) {
        /// Limits `ids` to about 100 KB.
        private static final int MAX_RANGE_COUNT = 8_192;

        public static MatchedLoads createEmpty(long snapshotIndex) {
            return new MatchedLoads(snapshotIndex, new TransactionSet(new long[0]), null);
        }

        /// Returns the union with `other`, which omits its oldest IDs if it exceeds the limit.
        public MatchedLoads addLoads(MatchedLoads other) {
            long[] bounds = TransactionSet.unionOf(List.of(ids, other.ids)).bounds();
            int startIndex = Math.max(0, bounds.length - 2 * MAX_RANGE_COUNT);
            TransactionId lastOmittedId = Stream.of(
                            omittedThroughId,
                            other.omittedThroughId,
                            startIndex == 0 ? null : new TransactionId(bounds[startIndex - 1] - 1))
                    .filter(Objects::nonNull)
                    .max(Comparator.naturalOrder())
                    .orElse(null);
            return new MatchedLoads(
                    Math.max(snapshotIndex, other.snapshotIndex),
                    new TransactionSet(Arrays.copyOfRange(bounds, startIndex, bounds.length)),
                    lastOmittedId);
        }

        public boolean isEmpty() {
            return omittedThroughId == null && ids.bounds().length == 0;
        }

        public MatchedLoads addIds(List<TransactionId> addedIds) {
            return addLoads(new MatchedLoads(snapshotIndex, TransactionSet.of(addedIds), null));
        }
    }

    /// Limits the encoded size of the removals that every scan request carries: the reverts of its table, and before
    /// `Feature.DELETE_RANGES` its deletes too.
    public static final int MAX_REMOVAL_BYTES = 512 << 10;

    /// Limits the encoded size of one condition, which is part of a log entry.
    public static final int MAX_CONDITION_BYTES = 8 << 20;

    /// No load has this algorithm version.
    private static final int FINGERPRINT_VERSION = -1;

    public DeleteRows(
            UUID requestId, TableId tableId, RowPredicate predicate, @Nullable Label label, Fingerprint fingerprint) {
        this(requestId, tableId, predicate, label, fingerprint, null);
    }

    /// Throws for a key table: once a purge had erased the matching rows, earlier rows of their keys could win.
    public static void checkSupported(TableDescriptor table) {
        if (table.getSchema().isKeyTable()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A stored DELETE condition is not supported on key table '%s'; run the statement again"
                            .formatted(table.getName()));
        }
    }

    @Override
    public boolean startsEntry() {
        return matchedLoads != null;
    }

    public DeleteRows withMatchedLoads(@Nullable MatchedLoads loads) {
        return new DeleteRows(requestId, tableId, predicate, label, fingerprint, loads);
    }

    /// Hashes the text and not the predicate, in which `NOW()` has another value for each retry.
    public static Fingerprint computeFingerprint(String conditionText) {
        ByteBuffer hash = ByteBuffer.wrap(
                Hashing.sha256().hashString(conditionText, UTF_8).asBytes());
        return new Fingerprint(FINGERPRINT_VERSION, hash.getLong(), hash.getLong());
    }

    /// Returns whether the label of `load` belongs to a `DELETE`.
    public static boolean isDelete(CommittedLoad load) {
        return load.fingerprint().algorithmVersion() == FINGERPRINT_VERSION;
    }

    /// Throws `LABEL_CONFLICT` unless `original`, which has this command's label, is the same statement.
    public void checkRepeats(CommittedLoad original) {
        if (!original.tableId().equals(tableId) || !original.fingerprint().equals(fingerprint)) {
            throw new CinderException(
                    ErrorCode.LABEL_CONFLICT,
                    "Label '%s' was committed by a load or by another DELETE; nothing was deleted".formatted(label));
        }
    }
}
