package io.cinder.format;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.convert.Tokenizer;
import io.cinder.format.json.JsonBoundaries;
import io.cinder.format.json.JsonLayout;
import io.cinder.format.json.JsonPath;
import io.cinder.format.json.JsonTokenizer;
import io.cinder.format.json.PathTree;
import io.cinder.format.json.UnknownKeyCheck;
import io.cinder.format.scan.BoundaryScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Maps JSON values to columns, by key or by `jsonpaths`.
final class JsonFormat implements TextFormat {
    private final JsonLayout layout;

    JsonFormat(InputOptions options, List<Column> columns, List<String> fieldNames) {
        List<JsonPath> paths = new ArrayList<>(options.jsonPaths());
        List<String> names = new ArrayList<>(fieldNames);
        if (!paths.isEmpty() && paths.size() != names.size()) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Option jsonpaths has %d paths for %d columns; set columns to one name for each path"
                            .formatted(paths.size(), names.size()));
        }
        for (String flagName : FieldMapping.DELETE_FLAG_NAMES) {
            JsonPath flagPath = JsonPath.parse("jsonpaths", "$." + flagName);
            // A path that gives the flag another name makes it data. So does a column, which only a stated path fills.
            boolean isData = paths.contains(flagPath)
                    || (!paths.isEmpty() && columns.stream().map(Column::name).anyMatch(flagName::equalsIgnoreCase));
            if (fieldNames.stream().noneMatch(flagName::equalsIgnoreCase) && !isData) {
                names.add(flagName);
                if (!paths.isEmpty()) {
                    paths.add(flagPath);
                }
            }
        }
        FieldMapping mapping = InputPlan.mapFields(names, columns);
        if (!paths.isEmpty()) {
            mapping = mapping.replaceFields(field -> paths.lastIndexOf(paths.get(field)));
        }
        Map<Integer, String> columnNames = indexColumnNames(mapping, columns);
        Map<Integer, String> checkedFields = options.skipSimilarKeys() ? Map.of() : columnNames;
        // Paths exist to select some of the keys, so other keys are no sign of a wrong name.
        boolean checksUnknownKeys = paths.isEmpty() && !options.skipUnknownKeys();
        layout = new JsonLayout(
                paths.isEmpty()
                        ? PathTree.ofNames(names, checkedFields)
                        : PathTree.ofPaths(paths, checkedFields).addDeleteFlagAliases(mapping),
                mapping,
                options.jsonRoot().steps().isEmpty() ? null : PathTree.ofPaths(List.of(options.jsonRoot()), Map.of()),
                checksUnknownKeys ? new UnknownKeyCheck(mapping.fieldCount(), columnNames) : null,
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
        return (table, rejections) -> new JsonTokenizer(layout, startsInArray, endsInArray, table, rejections);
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
