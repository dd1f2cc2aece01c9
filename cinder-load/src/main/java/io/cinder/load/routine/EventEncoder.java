package io.cinder.load.routine;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.InputDialect;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.ParseResult;
import io.cinder.format.RejectedRow;
import io.cinder.load.pipeline.ChunkOutput;
import io.cinder.load.pipeline.EncodedChunk;
import io.cinder.load.pipeline.NestedEncoder;
import io.cinder.load.pipeline.TaskWorkspace;
import io.cinder.load.pipeline.WindowEncoder;
import io.cinder.load.transform.RowMapping;
import io.cinder.load.transform.RowTransformer;
import io.cinder.load.view.ViewAggregator;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.SkippedRecord;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.storage.segment.EncodedSegment;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Turns one batch of records into segments, on a worker.
public final class EventEncoder {
    private static final Column PARTITION = new Column(0, "__kafka_partition", DataType.INT, false);
    private static final Column OFFSET = new Column(1, "__kafka_offset", DataType.BIGINT, false);
    private static final Column TIMESTAMP = new Column(2, "__kafka_timestamp", DataType.DATETIME, true);
    private static final List<Column> ORIGIN_COLUMNS = List.of(PARTITION, OFFSET, TIMESTAMP);

    private static final long MAX_TIMESTAMP_MILLIS =
            Instant.parse("9999-12-30T00:00:00Z").toEpochMilli();

    /// The error window ends between transactions, and so up to this fraction of its rows late.
    private static final int ERROR_WINDOW_DIVISOR = 10;

    /// The outcome of the records from `start` to `end`.
    ///
    /// @param blockingRecord an invalid record at `end` that the job may not skip
    record Result(
            TopicOffsets start,
            TopicOffsets end,
            List<EncodedSegment> segments,
            LoadCounters counters,
            List<SkippedRecord> skippedRecords,
            @Nullable SkippedRecord blockingRecord) {}

    private final TaskWorkspace workspace;
    private final List<List<ViewAggregator>> viewsByTable;

    EventEncoder(TaskWorkspace workspace, List<List<ViewAggregator>> viewsByTable) {
        this.viewsByTable = viewsByTable;
        this.workspace = workspace;
    }

    /// Binds a job's options to its table, or throws if they do not fit it. It may compile expressions.
    ///
    /// @param columnNames the columns of the table when the job was created; empty for the current columns
    /// @param tables that of the job, and then its child tables
    public static RowMapping createMapping(
            RoutineLoadSpec spec, List<String> columnNames, List<TableDefinition> tables, Instant currentTime) {
        TableDefinition table = tables.getFirst();
        InputOptions options = InputOptions.parse(
                JobDefaults.addEarlierDefaults(JobExpressions.disableComments(spec.properties())), InputDialect.NATIVE);
        boolean columnsChanged = !columnNames.isEmpty()
                && !columnNames.equals(Lists.transform(table.schema().getVisibleColumns(), Column::name));
        if (options.dependsOnColumnOrder() && columnsChanged) {
            if (options.format() == InputFormat.CSV
                    && columnNames.size() == table.schema().getVisibleColumns().size()) {
                // Records of the old and of the new layout have the same field count, so either guess can shift fields.
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "The table had the columns %s when the job was created; name the fields of the remaining records with ALTER ROUTINE LOAD ... COLUMNS (...), and resume"
                                .formatted(columnNames));
            }
            List<String> fieldNames = columnNames.stream()
                    .filter(name -> ORIGIN_COLUMNS.stream().map(Column::name).noneMatch(name::equalsIgnoreCase))
                    .toList();
            try {
                // The prefix marks the field of a dropped column as skipped, and not as a misspelled new column.
                List<String> markedNames = fieldNames.stream()
                        .map(name -> table.schema().findColumn(name).isPresent() ? name : "@" + name)
                        .toList();
                return RowMapping.create(options.withFieldNames(markedNames), tables, ORIGIN_COLUMNS, currentTime);
            } catch (CinderException _) {
                // With the real names, the error also explains an expression that reads such a field.
                options = options.withFieldNames(fieldNames);
            }
        }
        RowMapping mapping = RowMapping.create(options, tables, ORIGIN_COLUMNS, currentTime);
        checkFieldTypes(mapping, columnNames);
        return mapping;
    }

    /// The field of a dropped column loses that column's type, which changes the results of expressions.
    private static void checkFieldTypes(RowMapping mapping, List<String> columnNames) {
        for (Column field : mapping.getInputPlan().getColumns()) {
            if (mapping.getSchema().findColumn(field.name()).isEmpty()
                    && columnNames.stream().anyMatch(field.name()::equalsIgnoreCase)) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "An expression reads the field '%s', whose column was dropped; give the field another name with ALTER ROUTINE LOAD ... COLUMNS (...), CAST it in each expression, and resume"
                                .formatted(field.name()));
            }
        }
    }

    /// Encodes and removes as many of `events` as one transaction can commit. Without a tolerance, the result ends
    /// before the first invalid record, so that the job stops just there.
    Result encodeEvents(
            PendingEvents events, RowMapping mapping, RoutineLoadSpec.ErrorTolerance tolerance, int maxPartitionCount) {
        SkippedRecord blockingRecord = null;
        while (true) {
            EventBatch batch = events.createSlice();
            DecodedEvents decoded = DecodedEvents.decodeEvents(batch, mapping, 2 * workspace.getChunkBytes());
            if (decoded.values().getEventCount() < batch.getEventCount()) {
                events.shortenSlice(decoded.values().getEventCount());
                batch = events.createSlice();
            }
            EncodedChunk chunk = encodeBatch(decoded.values(), mapping);
            ParseResult result = chunk.parseResult().addRejections(decoded.invalidEvents());
            List<EncodedSegment> segments = chunk.segments();
            if (tolerance.allowsSkipping() && result.fatalError() != null) {
                throw new CinderException(
                        ErrorCode.INVALID_ROW,
                        locateRow(batch, result.fatalError()).formatMessage());
            }
            List<SkippedRecord> invalidRecords = result.rejectedRows().stream()
                    .map(row -> locateRow(decoded.values(), row))
                    .toList();
            if (!tolerance.allowsSkipping() && !invalidRecords.isEmpty()) {
                blockingRecord = invalidRecords.getFirst();
                events.shortenSlice(getEventIndex(result.rejectedRows().getFirst()));
                continue;
            }
            LoadCounters counters = chunk.countRows()
                    .plus(new LoadCounters(
                            0, decoded.invalidEvents().getRowCount(), batch.countEmptyValues(), batch.getValueBytes()));
            int eventCount = batch.getEventCount();
            int fittingCount = segments.stream()
                                    .map(EncodedSegment::partitionKey)
                                    .distinct()
                                    .count()
                            > maxPartitionCount
                    ? Math.ceilDiv(eventCount, 2)
                    : countEventsInErrorWindow(eventCount, result, counters, tolerance);
            if (fittingCount == eventCount) {
                events.removeSlice(batch);
                return new Result(batch.getStart(), batch.getEnd(), segments, counters, invalidRecords, blockingRecord);
            }
            blockingRecord = null;
            events.shortenSlice(fittingCount);
        }
    }

    private EncodedChunk encodeBatch(EventBatch batch, RowMapping mapping) {
        Supplier<RowTransformer> createTransformer =
                () -> mapping.createTransformer((column, vector, startRow, rowCount) -> {
                    for (int row = 0; row < rowCount; row++) {
                        EventBatch.Event event = getEvent(batch, workspace.parser.getRowLine(startRow + row));
                        vector.setObject(row, readOrigin(event, column, mapping));
                    }
                });
        if (!mapping.getChildren().isEmpty()) {
            return new NestedEncoder(mapping, viewsByTable, _ -> true, /* firstPosition= */ 0, workspace)
                    .encodeRecords(
                            (rows, maxRowCount, onBatchFull) -> batch.parseValues(
                                    workspace.parser, mapping.getInputPlan(), rows, maxRowCount, onBatchFull),
                            createTransformer);
        }
        var output = new ChunkOutput(mapping.getSchema(), viewsByTable.getFirst(), /* firstPosition= */ 0, workspace);
        if (WindowEncoder.acceptsMapping(mapping)) {
            return batch.encodeValues(new WindowEncoder(mapping, output, batch.getValueBytes(), workspace));
        }
        RowTransformer transformer = createTransformer.get();
        workspace.attachTransformer(transformer);
        ParseResult result = transformer.mergeResult(encodeRows(batch, mapping, transformer, output));
        return new EncodedChunk(result, output.getSegments(), transformer.getUnselectedRowCount());
    }

    /// Adds the valid rows to `output`, and returns what the parser rejected.
    private ParseResult encodeRows(
            EventBatch batch, RowMapping mapping, RowTransformer transformer, ChunkOutput output) {
        ColumnBatch rows = workspace.getBatch(mapping.getInputPlan());
        Runnable addSegments =
                () -> transformer.transformBatch(rows, workspace.parser::getRowLine, output::encodeBatch);
        workspace.parser.setNextExclusion(transformer::excludeRow);
        ParseResult result = batch.parseValues(
                workspace.parser,
                mapping.getInputPlan(),
                rows,
                workspace.getMaxRowCount(mapping.getSchema().columns().size()),
                addSegments);
        addSegments.run();
        return result;
    }

    /// A commit charges all its invalid rows to the window in which it starts. So it ends before an invalid record
    /// that is far from its start, which may belong to a later window.
    private static int countEventsInErrorWindow(
            int eventCount, ParseResult result, LoadCounters counters, RoutineLoadSpec.ErrorTolerance tolerance) {
        if (result.rejectedRowCount() == 0 || tolerance.maxRowCount() == Long.MAX_VALUE) {
            return eventCount;
        }
        double nearFraction = (double) tolerance.windowRowCount() / ERROR_WINDOW_DIVISOR / counters.getTotalRowCount();
        int nearCount = Math.clamp((long) (eventCount * nearFraction), 1, eventCount);
        boolean listsAllRows =
                result.rejectedRowCount() == result.rejectedRows().size();
        return result.rejectedRows().stream()
                .mapToInt(EventEncoder::getEventIndex)
                .filter(index -> index >= nearCount)
                .findFirst()
                .orElse(listsAllRows ? eventCount : nearCount);
    }

    private static int getEventIndex(RejectedRow row) {
        return Math.toIntExact(row.line() - 1);
    }

    private static @Nullable Object readOrigin(EventBatch.Event event, Column column, RowMapping mapping) {
        if (column.id() != TIMESTAMP.id()) {
            return column.id() == PARTITION.id() ? event.partition() : event.offset();
        }
        boolean hasTimestamp = event.timestampMillis() >= 0 && event.timestampMillis() <= MAX_TIMESTAMP_MILLIS;
        return hasTimestamp
                ? LocalDateTime.ofInstant(
                        Instant.ofEpochMilli(event.timestampMillis()),
                        mapping.getInputPlan().getCaster().timeZone())
                : null;
    }

    private static SkippedRecord locateRow(EventBatch batch, RejectedRow row) {
        EventBatch.Event event = getEvent(batch, row.line());
        return new SkippedRecord(event.partition(), event.offset(), row.column(), row.value(), row.cause());
    }

    private static EventBatch.Event getEvent(EventBatch batch, long line) {
        return batch.getEvent(Math.toIntExact(line - 1));
    }
}
