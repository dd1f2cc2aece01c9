package io.cinder.format.json;

import io.cinder.format.convert.FieldMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The paths to extract from a JSON value, merged by prefix so that one pass finds them all. Immutable once built.
public final class PathTree {
    /// The subtree for a value that no path reaches.
    static final PathTree UNUSED = new PathTree(false);

    private final boolean normalizesKeys;
    private final Map<JsonPath.Step, PathTree> children = new HashMap<>();
    private int field = FieldMapping.ABSENT;

    private PathTree(boolean normalizesKeys) {
        this.normalizesKeys = normalizesKeys;
    }

    /// Selects field `i` by `paths[i]`, whose keys match exactly. Of equal paths, only the last gets the value.
    public static PathTree ofPaths(List<JsonPath> paths) {
        PathTree root = new PathTree(false);
        for (int field = 0; field < paths.size(); field++) {
            root.addPath(paths.get(field).steps(), field);
        }
        return root;
    }

    /// Selects field `i` by the top-level key `names[i]`, ignoring letter case and surrounding spaces.
    public static PathTree ofNames(List<String> names) {
        PathTree root = new PathTree(true);
        for (int field = 0; field < names.size(); field++) {
            root.addPath(List.of(new JsonPath.Key(FieldMapping.normalizeName(names.get(field)))), field);
        }
        return root;
    }

    /// Returns the field that receives this value, or [FieldMapping#ABSENT].
    int getField() {
        return field;
    }

    PathTree findChild(String key) {
        return children.getOrDefault(new JsonPath.Key(normalizesKeys ? FieldMapping.normalizeName(key) : key), UNUSED);
    }

    PathTree findChild(int index) {
        return children.isEmpty() ? UNUSED : children.getOrDefault(new JsonPath.Index(index), UNUSED);
    }

    private void addPath(List<JsonPath.Step> steps, int field) {
        PathTree node = this;
        for (JsonPath.Step step : steps) {
            node = node.children.computeIfAbsent(step, _ -> new PathTree(false));
        }
        node.field = field;
    }
}
