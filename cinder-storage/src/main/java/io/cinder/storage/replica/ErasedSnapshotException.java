package io.cinder.storage.replica;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;

/// A replica of a key table has erased rows of the snapshot. The others do so too, so only a later snapshot helps.
public final class ErasedSnapshotException extends CinderException {
    private static final long serialVersionUID = 1;

    public ErasedSnapshotException(TabletId tabletId) {
        super(
                ErrorCode.VERSION_NOT_AVAILABLE,
                "A purge or the end of snapshot-retention-seconds has erased rows of this snapshot from tabletId="
                        + tabletId);
    }
}
