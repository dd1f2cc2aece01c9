package io.cinder.load.transaction;

import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.replica.Prepare;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One tablet's share of a [PrepareRound].
///
/// @param confirmation null except in the last round of a load
record TabletWrite(
        TabletDescriptor tablet, List<Prepare.PendingSegment> segments, Prepare.@Nullable Confirmation confirmation) {}
