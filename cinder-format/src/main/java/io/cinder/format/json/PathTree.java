package io.cinder.format.json;

import com.google.common.primitives.Ints;
import io.cinder.format.convert.FieldMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The paths to extract from a JSON value, merged by prefix so that one pass finds them all. Immutable once built.
public final class PathTree {
    /// The subtree for a value that no path reaches.
    static final PathTree UNUSED = new PathTree(false, List.of());

    private record ExpectedKey(String key, KeySpelling spelling, int field, String columnName) {}

    private final boolean normalizesKeys;
    private final List<SimilarKey> similarKeys;
    private final Map<JsonPath.Step, PathTree> children = new HashMap<>();
    private final Map<String, PathTree> deleteFlagsByNormalizedKey = new HashMap<>();
    private final List<ExpectedKey> expectedKeys = new ArrayList<>();
    private int field = FieldMapping.ABSENT;

    private PathTree(boolean normalizesKeys, List<SimilarKey> similarKeys) {
        this.normalizesKeys = normalizesKeys;
        this.similarKeys = similarKeys;
    }

    /// Selects field `i` by `paths[i]`, whose keys match exactly. Of equal paths, only the last gets the value.
    ///
    /// @param columnNameByField the fields for whose paths similar keys are reported
    public static PathTree ofPaths(List<JsonPath> paths, Map<Integer, String> columnNameByField) {
        PathTree root = new PathTree(false, List.of());
        for (int field = 0; field < paths.size(); field++) {
            root.addPath(paths.get(field).steps(), field, columnNameByField.get(field));
        }
        return root;
    }

    /// Like [#ofPaths], by the top-level key `names[i]`, ignoring letter case and surrounding spaces.
    public static PathTree ofNames(List<String> names, Map<Integer, String> columnNameByField) {
        PathTree root = new PathTree(true, List.of());
        for (int field = 0; field < names.size(); field++) {
            var key = new JsonPath.Key(FieldMapping.normalizeName(names.get(field)));
            root.addPath(List.of(key), field, columnNameByField.get(field));
        }
        return root;
    }

    /// Makes the top-level keys of the delete flags match as in [#ofNames], unless a column reads them, and returns
    /// this tree. Call it before the first lookup.
    public PathTree addDeleteFlagAliases(FieldMapping mapping) {
        children.forEach((step, child) -> {
            if (step instanceof JsonPath.Key(String key)
                    && FieldMapping.DELETE_FLAG_NAMES.stream().anyMatch(key::equalsIgnoreCase)
                    && mapping.deleteFlagFields().contains(child.field)
                    && !Ints.contains(mapping.fieldByColumn(), child.field)) {
                deleteFlagsByNormalizedKey.put(FieldMapping.normalizeName(key), child);
            }
        });
        return this;
    }

    /// Returns the field that receives this value, or [FieldMapping#ABSENT].
    int getField() {
        return field;
    }

    /// Returns what the key of this unused value may misspell.
    List<SimilarKey> getSimilarKeys() {
        return similarKeys;
    }

    PathTree findChild(String key) {
        PathTree child =
                children.getOrDefault(new JsonPath.Key(normalizesKeys ? FieldMapping.normalizeName(key) : key), UNUSED);
        if (child == UNUSED && !deleteFlagsByNormalizedKey.isEmpty()) {
            child = deleteFlagsByNormalizedKey.getOrDefault(FieldMapping.normalizeName(key), UNUSED);
        }
        if (child != UNUSED || expectedKeys.isEmpty()) {
            return child;
        }
        KeySpelling spelling = KeySpelling.of(key);
        List<SimilarKey> matches = expectedKeys.stream()
                .filter(expected -> spelling.isSimilarTo(expected.spelling()))
                .map(expected -> new SimilarKey(key, expected.key(), expected.field(), expected.columnName()))
                .toList();
        return matches.isEmpty() ? UNUSED : new PathTree(false, matches);
    }

    PathTree findChild(int index) {
        return children.isEmpty() ? UNUSED : children.getOrDefault(new JsonPath.Index(index), UNUSED);
    }

    private void addPath(List<JsonPath.Step> steps, int field, @Nullable String columnName) {
        PathTree node = this;
        for (JsonPath.Step step : steps) {
            if (columnName != null && step instanceof JsonPath.Key(String key)) {
                node.expectedKeys.add(new ExpectedKey(key, KeySpelling.of(key), field, columnName));
            }
            node = node.children.computeIfAbsent(step, _ -> new PathTree(false, List.of()));
        }
        node.field = field;
    }
}
