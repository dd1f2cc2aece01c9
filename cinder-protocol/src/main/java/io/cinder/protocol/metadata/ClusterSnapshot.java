package io.cinder.protocol.metadata;

import io.cinder.core.id.TableId;
import java.util.Map;

/// The catalog and some tables, all at `logIndex`.
///
/// @param tables the requested tables that exist at `logIndex`
public record ClusterSnapshot(long logIndex, Catalog catalog, Map<TableId, TableSnapshot> tables) {}
