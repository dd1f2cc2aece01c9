package io.cinder.format.parquet;

import com.google.common.collect.Streams;
import dev.hardwood.internal.reader.footer.ParquetMetadataReader;
import dev.hardwood.internal.schema.LeafAnnotation;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.InputPlan;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.UntypedFields;
import io.cinder.format.value.ValueCaster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/// A Parquet file's footer, matched by name to the columns of a plan. Immutable; row groups can be read in parallel if
/// the input is thread-safe. It holds no resources.
public final class ParquetReader {
    /// The read-ahead of all columns together. It keeps ranged reads from an object store large.
    private static final int TOTAL_WINDOW_BYTES = 16 << 20;

    /// The approximate ratio of the objects of a footer to its bytes.
    private static final long FOOTER_EXPANSION_FACTOR = 8;

    /// The field keeps the logger, and with it its level, from being collected.
    private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

    static {
        // Hardwood warns about harmless metadata once per column chunk, so one file could flood the log.
        LIBRARY_LOG.setLevel(Level.SEVERE);
    }

    /// @param leafTypes for each leaf of `shape`
    private record SourceColumn(int columnIndex, FieldShape shape, List<SourceType> leafTypes) {}

    private final InputPlan plan;
    private final RandomAccessInput file;
    private final List<RowGroup> rowGroups;
    private final List<SourceColumn> sourceColumns;
    private final @Nullable String writerName;

    private ParquetReader(InputPlan plan, RandomAccessInput file, ScratchSpace scratch) throws IOException {
        this.plan = plan;
        this.file = file;
        FileMetaData metadata = ParquetFooter.readMetadata(
                new CheckedInput(file, length -> scratch.addBytes(FOOTER_EXPANSION_FACTOR * length)));
        rowGroups = metadata.rowGroups();
        // Some writers leave the total at 0.
        long rowCount = rowGroups.stream().mapToLong(RowGroup::numRows).sum();
        if (metadata.numRows() != 0 && metadata.numRows() != rowCount) {
            throw new IOException("its footer states rowCount=%d, but its row groups have %d"
                    .formatted(metadata.numRows(), rowCount));
        }
        sourceColumns = matchColumns(plan, metadata);
        writerName = metadata.createdBy();
    }

    /// Reads the footer.
    ///
    /// @param scratch is charged for the footer
    /// @throws IOException only if `input` fails; invalid content is a [CinderException]
    public static ParquetReader open(InputPlan plan, RandomAccessInput input, ScratchSpace scratch) throws IOException {
        return CheckedInput.translateFailures(() -> new ParquetReader(plan, input, scratch));
    }

    public int getRowGroupCount() {
        return rowGroups.size();
    }

    /// @param scratch holds the pages until the row group is read
    public RowGroupReader openRowGroup(int rowGroupIndex, ScratchSpace scratch) throws IOException {
        RowGroup group = rowGroups.get(rowGroupIndex);
        return CheckedInput.translateFailures(() -> createReader(group, scratch));
    }

    private RowGroupReader createReader(RowGroup group, ScratchSpace scratch) throws IOException {
        List<ColumnChunk> chunks = sourceColumns.stream()
                .flatMap(source -> source.shape().leaves().stream())
                .map(leaf -> getColumnChunk(group, leaf))
                .toList();
        int windowBytes = TOTAL_WINDOW_BYTES / Math.max(1, chunks.size());
        var input = new CheckedInput(
                file.hasSlowRequests() ? new CoalescedInput(file, chunks, windowBytes, scratch) : file, _ -> {});
        Function<ColumnSchema, ColumnPages> openPages =
                leaf -> new ColumnPages(input, leaf, getColumnChunk(group, leaf), windowBytes, writerName, scratch);
        Map<Integer, FieldReader> readers = new LinkedHashMap<>();
        for (SourceColumn source : sourceColumns) {
            readers.put(source.columnIndex(), createFieldReader(source, group, openPages, scratch));
        }
        return new RowGroupReader(plan.getColumns(), readers, group.numRows(), scratch);
    }

    private FieldReader createFieldReader(
            SourceColumn source, RowGroup group, Function<ColumnSchema, ColumnPages> openPages, ScratchSpace scratch) {
        Column column = plan.getColumns().get(source.columnIndex());
        FieldShape shape = source.shape();
        ValueCaster caster = plan.getCaster();
        if (shape.kind() == FieldShape.Kind.LEAF) {
            ColumnSchema leaf = shape.leaves().getFirst();
            return new ColumnChunkReader(
                    openPages.apply(leaf),
                    new PhysicalValues(leaf),
                    source.leafTypes().getFirst(),
                    column,
                    caster);
        }
        List<LeafCursor> cursors = Streams.zip(
                        shape.leaves().stream(),
                        source.leafTypes().stream(),
                        (leaf, type) -> new LeafCursor(
                                leaf,
                                openPages.apply(leaf),
                                type,
                                getColumnChunk(group, leaf).metaData().numValues()))
                .toList();
        return new NestedFieldReader(
                new ValueAssembler(shape, cursors, caster),
                column,
                caster.createCanonicalizer(shape.target()),
                group.numRows(),
                scratch);
    }

    private static ColumnChunk getColumnChunk(RowGroup group, ColumnSchema schema) {
        return group.columns().stream()
                .skip(schema.columnIndex())
                .findFirst()
                .filter(chunk -> chunk.metaData() != null
                        && (schema.maxRepetitionLevel() > 0 || chunk.metaData().numValues() == group.numRows()))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.MALFORMED_INPUT,
                        "Parquet column %s does not have one value for each of the %d rows of its row group"
                                .formatted(schema.name(), group.numRows())));
    }

    private static List<SourceColumn> matchColumns(InputPlan plan, FileMetaData metadata) {
        FileSchema schema = ParquetMetadataReader.schemaOf(metadata);
        List<SchemaNode> fields =
                selectFields(schema.getRootNode().children(), plan.getOptions().fieldNames());
        List<String> names = fields.stream().map(SchemaNode::name).toList();
        FieldMapping mapping = FieldMapping.matchNames(names, plan.getColumns());
        checkDeleteFlags(schema, names, plan.getColumns());
        if (plan.getOptions().fieldNames().isEmpty()) {
            mapping.checkSpelling(names, plan.getColumns(), "The Parquet file");
        }
        mapping.checkRequiredColumns(
                plan.getColumns(), ErrorCode.MALFORMED_INPUT, "The Parquet file or the columns option");
        mapping.checkSequenceColumn(plan.getColumns(), plan.findSequenceName(), "The Parquet file");
        List<SchemaElement> leafElements =
                metadata.schema().stream().filter(SchemaElement::isPrimitive).toList();
        List<SourceColumn> sourceColumns = new ArrayList<>();
        for (int index = 0; index < plan.getColumns().size(); index++) {
            int field = mapping.fieldByColumn()[index];
            if (field != FieldMapping.ABSENT) {
                FieldShape shape =
                        describeField(fields.get(field), plan.getColumns().get(index));
                shape.leaves().forEach(leaf -> checkAnnotation(leafElements.get(leaf.columnIndex())));
                sourceColumns.add(new SourceColumn(
                        index,
                        shape,
                        shape.leaves().stream()
                                .map(leaf -> SourceType.of(leaf, metadata.keyValueMetadata()))
                                .toList()));
            }
        }
        return sourceColumns;
    }

    /// The `columns` option can leave out only the flag of a connector, for which no expression can keep deletions.
    private static void checkDeleteFlags(FileSchema schema, List<String> selectedNames, List<Column> columns) {
        List<String> names =
                schema.getRootNode().children().stream().map(SchemaNode::name).toList();
        List<String> flagNames = names.stream()
                .filter(name -> DeleteFlag.findFlag(name)
                        .filter(flag -> flag != DeleteFlag.CONNECTOR || selectedNames.contains(name))
                        .isPresent())
                .filter(name -> columns.stream().map(Column::name).noneMatch(name::equalsIgnoreCase))
                .toList();
        if (!flagNames.isEmpty()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "The Parquet file has the delete flag %s; list it in columns, and for a table without a key, exclude the deletions with where"
                            .formatted(flagNames.getFirst()));
        }
    }

    /// Hardwood drops an annotation that does not fit its physical type, so a decimal would load without its scale.
    private static void checkAnnotation(SchemaElement leaf) {
        String fault = LeafAnnotation.dropFault(leaf);
        if (fault != null) {
            throw new CinderException(
                    ErrorCode.MALFORMED_INPUT,
                    "Parquet column %s has an invalid type: %s".formatted(leaf.name(), fault));
        }
    }

    /// Returns the fields that the `columns` option names, or all if it names none.
    private static List<SchemaNode> selectFields(List<SchemaNode> fields, List<String> requestedNames) {
        List<SchemaNode> selected = new ArrayList<>();
        for (String name : requestedNames) {
            if (!selected.addAll(fields.stream()
                    .filter(field -> field.name().equalsIgnoreCase(name))
                    .toList())) {
                throw new CinderException(
                        ErrorCode.MALFORMED_INPUT, "The Parquet file lacks field " + name + " of the columns option");
            }
        }
        return requestedNames.isEmpty() ? fields : selected;
    }

    /// An expression gets a nested field without a column as JSON text.
    private static FieldShape describeField(SchemaNode field, Column column) {
        DataType type = column.type();
        FieldShape shape = FieldShape.of(field, type.isNested() ? type : DataType.JSON);
        if (shape.kind() != FieldShape.Kind.LEAF && !type.isNested() && !type.equals(UntypedFields.TYPE)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Parquet column %s is a list, map or struct, which needs an ARRAY, MAP, STRUCT or JSON column, not %s"
                            .formatted(field.name(), type));
        }
        return shape;
    }
}
