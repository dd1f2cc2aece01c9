package io.cinder.format;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.convert.RejectionLog;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.json.JsonBoundaries;
import io.cinder.format.json.JsonLayout;
import io.cinder.format.json.JsonPath;
import io.cinder.format.json.JsonTokenizer;
import io.cinder.format.json.PathTree;
import io.cinder.format.json.UnknownKeyCheck;
import io.cinder.format.scan.BoundaryScanner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Maps JSON values to columns, by key or by `jsonpaths`.
final class JsonFormat implements TextFormat {
    private final JsonLayout layout;

    JsonFormat(InputOptions options, List<Column> columns, List<String> fieldNames) {
        List<JsonPath> paths = options.jsonPaths();
        if (!paths.isEmpty() && paths.size() != fieldNames.size()) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Option jsonpaths has %d paths for %d columns; set columns to one name for each path"
                            .formatted(paths.size(), fieldNames.size()));
        }
        FieldMapping mapping = InputPlan.mapFields(fieldNames, columns);
        if (!paths.isEmpty()) {
            mapping = mapping.replaceFields(field -> paths.lastIndexOf(paths.get(field)));
        }
        PathTree tree = paths.isEmpty() ? PathTree.ofNames(fieldNames) : PathTree.ofPaths(paths);
        for (ChildTable child : options.childTables()) {
            mapping = mapping.appendColumn(tree.addPath(child.path()));
        }
        // All keys of a flag share one field, because each field costs time in every row.
        for (DeleteFlag flag : List.of(DeleteFlag.CONNECTOR, DeleteFlag.CHANGE_CAPTURE)) {
            // A column with the name of a flag makes it data.
            List<String> keys = flag.getNames().stream()
                    .filter(key -> columns.stream().map(Column::name).noneMatch(key::equalsIgnoreCase))
                    .toList();
            tree.addDeleteFlag(keys, mapping.fieldCount());
            mapping = mapping.appendFlag(flag);
        }
        if (tree.addEnvelopeFlag(mapping.fieldCount())) {
            mapping = mapping.appendFlag(DeleteFlag.ENVELOPE);
        }
        layout = new JsonLayout(
                tree,
                mapping,
                options.jsonRoot().steps().isEmpty() ? null : PathTree.ofRoot(options.jsonRoot()),
                Boolean.TRUE.equals(options.skipUnknownKeys())
                        ? null
                        : new UnknownKeyCheck(
                                tree,
                                mapping.fieldCount(),
                                indexColumnNames(mapping, InputPlan.appendRangeColumns(columns, options))),
                options.csvSyntax().lineDelimiter(),
                !paths.isEmpty());
    }

    @Override
    public BoundaryFinder createBoundaryFinder() {
        return new JsonBoundaryFinder();
    }

    @Override
    public List<BoundaryScanner> createBoundaryScanners() {
        return List.of(JsonBoundaries::findFirstBoundary);
    }

    @Override
    public Tokenizer.Factory getMessageTokenizerFactory() {
        return createTokenizerFactory(false, false);
    }

    private static Map<Integer, String> indexColumnNames(FieldMapping mapping, List<Column> columns) {
        Map<Integer, String> columnNameByField = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            columnNameByField.put(
                    mapping.fieldByColumn()[index], columns.get(index).name());
        }
        return columnNameByField;
    }

    private Tokenizer.Factory createTokenizerFactory(boolean startsInArray, boolean endsInArray) {
        return new TokenizerFactory(layout, startsInArray, endsInArray);
    }

    /// Consecutive windows with equal factories share one tokenizer, and so its predictions.
    private record TokenizerFactory(JsonLayout layout, boolean startsInArray, boolean endsInArray)
            implements Tokenizer.Factory {
        @Override
        public Tokenizer createTokenizer(FieldTable table, RejectionLog rejections) {
            return new JsonTokenizer(layout, startsInArray, endsInArray, table, rejections);
        }
    }

    private final class JsonBoundaryFinder implements BoundaryFinder {
        private boolean inArray;

        @Override
        public BoundaryFinder createSplitFinder() {
            return new JsonBoundaryFinder();
        }

        @Override
        public Records findRecords(byte[] buffer, int start, int end, boolean last) {
            JsonBoundaries.Boundary first = new JsonBoundaries.Boundary(start, inArray);
            JsonBoundaries.Boundary boundary = last
                    ? new JsonBoundaries.Boundary(end, false)
                    : JsonBoundaries.findLastBoundary(buffer, first, end);
            inArray = boundary.inArray();
            return new Records(start, boundary.offset(), createTokenizerFactory(first.inArray(), inArray));
        }
    }
}
