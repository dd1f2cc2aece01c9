package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.LinearizableRead;
import org.jspecify.annotations.Nullable;

/// Looks up a label.
///
/// @param tableId selects the commit if several tables have the label; otherwise the newest one counts
@TypeId(154)
public record GetLabelState(
        DatabaseId databaseId, Label label, @Nullable TableId tableId)
        implements LinearizableRead<GetLabelState.Response> {
    public GetLabelState(DatabaseId databaseId, Label label) {
        this(databaseId, label, null);
    }

    /// @param load not null if `state` is `VISIBLE`
    /// @param inputBytes the size of the payload of `load`; 0 if it was committed before feature level 3
    public record Response(LabelState state, @Nullable CommittedLoad load, long inputBytes) {
        public Response(LabelState state, @Nullable CommittedLoad load) {
            this(state, load, 0);
        }
    }
}
