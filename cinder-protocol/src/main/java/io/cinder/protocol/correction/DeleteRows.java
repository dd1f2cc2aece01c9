package io.cinder.protocol.correction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.transaction.CommittedLoad;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// `DELETE`: removes the rows that satisfy `predicate` and were committed before this command.
///
/// @param label makes a repeat with the same `fingerprint` succeed without effect
/// @param fingerprint from [#computeFingerprint]
@TypeId(104)
public record DeleteRows(
        UUID requestId,
        TableId tableId,
        RowPredicate predicate,
        @Nullable Label label,
        Fingerprint fingerprint) implements DdlCommand {
    /// Every scan request carries the removals of its table, so their encoded size is limited.
    public static final int MAX_REMOVAL_BYTES = 512 << 10;

    /// No load has this algorithm version.
    private static final int FINGERPRINT_VERSION = -1;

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
