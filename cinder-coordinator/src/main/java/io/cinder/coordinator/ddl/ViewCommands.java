package io.cinder.coordinator.ddl;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.ViewDefinition;
import io.cinder.protocol.ddl.CreateView;
import io.cinder.protocol.ddl.DropView;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.ViewDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/// Creates and drops views. Nodes validate and run their queries.
public record ViewCommands(CatalogState catalog) {
    /// Every node reads all views again after each change of the catalog.
    private static final int MAX_TOTAL_LENGTH = 4 << 20;

    /// Separate from the texts, so that views which fit at feature level 2 still do.
    private static final int MAX_SOURCES_LENGTH = 8 << 20;

    /// Leaves room for new views after the upgrade.
    private static final int MAX_UPGRADED_SOURCES_LENGTH = MAX_SOURCES_LENGTH / 4 * 3;

    /// The type and the lengths that each column and each view add to their text.
    private static final int RECORD_OVERHEAD_LENGTH = 32;

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(CreateView.class, this::createView);
        handlers.addDdlCommand(DropView.class, this::dropView);
    }

    /// Records the sources of the views that precede feature level 3, as far as their limit allows.
    public void recordMissingSources() {
        Catalog current = catalog.getCatalog();
        var sources = new ViewSources(current);
        long totalLength = 0;
        for (ViewDescriptor view : current.views()) {
            var recorded = new ViewDescriptor(view.databaseId(), sources.recordSources(view.definition()));
            long addedLength = measureSources(recorded);
            if (totalLength + addedLength <= MAX_UPGRADED_SOURCES_LENGTH) {
                totalLength += addedLength;
                catalog.getViews().removeView(view);
                catalog.getViews().addView(recorded);
            }
        }
    }

    /// Runs `change`, which gives the names of `tables` other columns. The views that [#recordMissingSources] could not
    /// protect get the columns from before it.
    void runColumnChange(List<TableDescriptor> tables, Runnable change) {
        Catalog current = catalog.getCatalog();
        Map<ViewDescriptor, ViewDescriptor> replacements = new LinkedHashMap<>();
        if (current.featureLevel() >= FeatureLevel.LEVEL_3) {
            var sources = new ViewSources(current, tables, List.of());
            long totalLength = catalog.getViews().listViews().stream()
                    .mapToLong(ViewCommands::measureSources)
                    .sum();
            for (ViewDescriptor view : current.views()) {
                var recorded = new ViewDescriptor(view.databaseId(), sources.addMissingSources(view.definition()));
                long addedLength = measureSources(recorded) - measureSources(view);
                if (addedLength == 0) {
                    continue;
                }
                totalLength += addedLength;
                if (totalLength > MAX_SOURCES_LENGTH) {
                    throw new CinderException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "View '%s' could change its meaning, because recording its columns would exceed maxTotalLength=%d; drop views that use *"
                                    .formatted(view.definition().name(), MAX_SOURCES_LENGTH));
                }
                replacements.put(view, recorded);
            }
        }
        change.run();
        replacements.forEach((view, recorded) -> {
            catalog.getViews().removeView(view);
            catalog.getViews().addView(recorded);
        });
        if (!replacements.isEmpty()) {
            catalog.advanceVersion();
        }
    }

    private void createView(CreateView command) {
        Catalog current = catalog.getCatalog();
        FeatureLevel.checkEnabled(current.featureLevel(), FeatureLevel.LEVEL_2, "CREATE VIEW");
        var view = new ViewDescriptor(
                current.getDatabase(command.databaseName()).id(),
                current.featureLevel() >= FeatureLevel.LEVEL_3
                        ? new ViewSources(current).recordSources(command.definition())
                        : command.definition());
        String name = command.definition().name();
        Optional<ViewDescriptor> existing = current.findView(command.databaseName(), name);
        boolean isTable = current.findTable(command.databaseName(), name).isPresent();
        if (isTable || (existing.isPresent() && !command.replaces())) {
            if (command.ifNotExists() && !isTable) {
                return;
            }
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "%s '%s.%s' already exists".formatted(isTable ? "Table" : "View", command.databaseName(), name));
        }
        checkTotalLength(view, existing, ViewCommands::measureView, "totalLength", MAX_TOTAL_LENGTH);
        checkTotalLength(view, existing, ViewCommands::measureSources, "recordedColumnsLength", MAX_SOURCES_LENGTH);
        if (existing.isPresent()) {
            catalog.getViews().removeView(existing.get());
        } else {
            CatalogLimits.checkNewView(current, name);
        }
        catalog.getViews().addView(view);
        catalog.advanceVersion();
    }

    private void dropView(DropView command) {
        Optional<ViewDescriptor> view = catalog.getCatalog().findView(command.databaseName(), command.viewName());
        if (view.isEmpty() && !command.ifExists()) {
            throw new CinderException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "View '%s.%s' does not exist".formatted(command.databaseName(), command.viewName()));
        }
        if (view.isPresent()) {
            catalog.getViews().removeView(view.get());
            catalog.advanceVersion();
        }
    }

    private void checkTotalLength(
            ViewDescriptor view,
            Optional<ViewDescriptor> replaced,
            ToLongFunction<ViewDescriptor> measure,
            String lengthName,
            int maxLength) {
        long totalLength =
                catalog.getViews().listViews().stream().mapToLong(measure).sum()
                        + measure.applyAsLong(view)
                        - replaced.stream().mapToLong(measure).sum();
        if (totalLength > maxLength) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "All views, with those in the recycle bin, would have %s=%d characters, but maxTotalLength=%d"
                            .formatted(lengthName, totalLength, maxLength));
        }
    }

    private static long measureSources(ViewDescriptor view) {
        return view.definition().sources().stream()
                .mapToLong(ViewCommands::measureSource)
                .sum();
    }

    private static long measureSource(ViewDefinition.Source source) {
        return RECORD_OVERHEAD_LENGTH
                + source.databaseName().length()
                + source.name().length()
                + source.columnNames().stream()
                        .mapToLong(name -> 1L + name.length())
                        .sum();
    }

    private static long measureView(ViewDescriptor view) {
        ViewDefinition definition = view.definition();
        return RECORD_OVERHEAD_LENGTH
                + definition.sql().length()
                + definition.comment().length()
                + definition.columns().stream()
                        .mapToLong(column -> RECORD_OVERHEAD_LENGTH
                                + (long) column.name().length()
                                + column.sourceName().length())
                        .sum();
    }
}
