package io.cinder.storage.purge;

import io.cinder.core.id.TableId;
import java.util.function.LongSupplier;

/// Finds the queries of this node that may hold a table's rows in temporary files. It belongs to the event loop.
@FunctionalInterface
public interface ResultFileTracker {
    /// Returns a function that counts how many of the currently open scans of `tableId` may still have such a file.
    LongSupplier trackScans(TableId tableId);
}
