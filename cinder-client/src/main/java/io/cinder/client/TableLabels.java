package io.cinder.client;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What `cinder load` needs to know about a table.
///
/// @param clusterId empty from a node of an earlier release
/// @param tableId null from a node of an earlier release
/// @param formerNames the table's earlier names, in lower case
/// @param committedLabels those of the requested labels that this table has committed
public record TableLabels(
        String clusterId,
        @Nullable Long tableId,
        int featureLevel,
        List<String> formerNames,
        Set<String> committedLabels) {}
