package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Starts the flush of a view partition's open generation, if that starts before `position`.
///
/// @param tabletId a tablet of the partition; the command has no effect while that one has yet to flush a generation
@TypeId(1554)
public record CloseViewGeneration(TabletId tabletId, long position) implements Command<Empty> {}
