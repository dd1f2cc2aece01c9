package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.LabelState;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Chooses the label of a `_stream_load` whose client does not send the same one with each retry. Thread-safe.
///
/// At feature level 1, other nodes may take every label as it is, and no table can be altered to allow unlabelled
/// loads. So both rules start at level 2.
public final class StreamLoadLabels {
    /// The Doris Flink connector labels a batch `PREFIX_UUID` in batch mode, and appends `_n` for retry n.
    private static final Pattern BATCH_RETRY = Pattern.compile(
            "(.*_[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12})_(?:0|[1-9][0-9]{0,3})");

    private final Loader loader;

    StreamLoadLabels(Loader loader) {
        this.loader = loader;
    }

    /// Returns a new label, if the table allows loads that a retry would repeat.
    public CompletableFuture<Label> generateLabel(String databaseName, String tableName) {
        return loader.node()
                .metadata()
                .takeSnapshot(List.of(), loader.config().transaction().coordinatorTimeout())
                .thenApply(snapshot -> {
                    Catalog catalog = snapshot.catalog();
                    if (catalog.featureLevel() >= FeatureLevel.LEVEL_2
                            && !catalog.getTable(databaseName, tableName)
                                    .definition()
                                    .allowsUnlabelledLoads()) {
                        throw new CinderException(
                                ErrorCode.INVALID_OPTION,
                                "The header 'label' is required, because a retry without it would load the rows twice. To accept that, run ALTER TABLE %s.%s SET ('%s' = 'true')"
                                        .formatted(databaseName, tableName, TableDefinition.UNLABELLED_LOADS_PROPERTY));
                    }
                    RandomGenerator random = loader.node().environment().random();
                    return new Label(new UUID(random.nextLong(), random.nextLong()).toString());
                });
    }

    /// Returns the label of the first attempt if `label` is that of a batch mode retry, and otherwise `label`.
    public CompletableFuture<Label> removeRetrySuffix(String databaseName, Label label) {
        Matcher retry = BATCH_RETRY.matcher(label.text());
        if (!retry.matches()) {
            return CompletableFuture.completedFuture(label);
        }
        return Futures.callOnEventLoop(
                        loader.node().environment().scheduler(),
                        () -> loader.transactions().getLabelState(databaseName, label))
                .thenApply(response -> {
                    // An attempt before the upgrade, or at the native endpoint, has kept the suffix.
                    boolean isFree = response.state() == LabelState.UNKNOWN || response.state() == LabelState.ABORTED;
                    int featureLevel =
                            loader.node().metadata().getCachedCatalog().featureLevel();
                    return isFree && featureLevel >= FeatureLevel.LEVEL_2 ? new Label(retry.group(1)) : label;
                });
    }
}
