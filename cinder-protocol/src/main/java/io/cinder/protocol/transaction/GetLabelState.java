package io.cinder.protocol.transaction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.protocol.coordinator.LinearizableRead;
import org.jspecify.annotations.Nullable;

/// Looks up a label.
@TypeId(154)
public record GetLabelState(DatabaseId databaseId, Label label) implements LinearizableRead<GetLabelState.Response> {
    /// @param load not null if `state` is `VISIBLE`
    public record Response(LabelState state, @Nullable CommittedLoad load) {}
}
