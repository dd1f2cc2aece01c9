package io.cinder.format.json;

import io.cinder.format.convert.DeleteFlag;
import io.cinder.format.convert.FieldMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/// The paths to extract from a JSON value, merged by prefix so that one pass finds them all. Immutable once built.
///
/// A *branch* is a node with children.
public final class PathTree {
    /// The subtree for a value that no path reaches.
    static final PathTree UNUSED = new PathTree(false);

    /// The branch index of every other node, so that a scanner can store to it without a test.
    static final int NO_BRANCH = 0;

    static final int ROOT_BRANCH = 1;

    /// The flags of a tree from [#ofRoot].
    static final List<DeleteFlag> ROOT_FLAGS = List.of(DeleteFlag.values());

    private final boolean normalizesKeys;
    private final Map<JsonPath.Step, PathTree> children = new HashMap<>();
    private final Map<String, PathTree> deleteFlagsByNormalizedKey = new HashMap<>();
    private int field = FieldMapping.ABSENT;
    private int branchIndex = NO_BRANCH;

    // Only the root has these.
    private final List<PathTree> branches = new ArrayList<>();
    private final List<int[]> branchIndexesByField = new ArrayList<>();

    private PathTree(boolean normalizesKeys) {
        this.normalizesKeys = normalizesKeys;
    }

    /// Selects field `i` by `paths[i]`, whose keys match exactly. Of equal paths, only the last gets the value.
    public static PathTree ofPaths(List<JsonPath> paths) {
        PathTree root = new PathTree(false);
        paths.forEach(path -> root.addField(path.steps()));
        return root;
    }

    /// Selects field 0 by `path`, and the [#getRootFlagField] of each delete flag in the objects that `path` enters.
    public static PathTree ofRoot(JsonPath path) {
        PathTree root = ofPaths(List.of(path));
        for (DeleteFlag flag : ROOT_FLAGS) {
            root.addDeleteFlag(flag.getNames(), getRootFlagField(flag));
        }
        root.addEnvelopeFlag(getRootFlagField(DeleteFlag.ENVELOPE), child -> child != UNUSED);
        return root;
    }

    static int getRootFlagField(DeleteFlag flag) {
        return 1 + ROOT_FLAGS.indexOf(flag);
    }

    /// Like [#ofPaths], by the top-level key `names[i]`, ignoring letter case and surrounding spaces.
    public static PathTree ofNames(List<String> names) {
        PathTree root = new PathTree(true);
        names.forEach(name -> root.addField(List.of(new JsonPath.Key(FieldMapping.normalizeName(name)))));
        return root;
    }

    /// Returns the field that `path` selects, which is the next one unless the tree has that path. Call it before
    /// [#addDeleteFlag].
    public int addPath(JsonPath path) {
        List<JsonPath.Step> steps = new ArrayList<>(path.steps());
        if (normalizesKeys && steps.getFirst() instanceof JsonPath.Key(String name)) {
            steps.set(0, new JsonPath.Key(FieldMapping.normalizeName(name)));
        }
        PathTree node = this;
        for (JsonPath.Step step : steps) {
            node = node.children.getOrDefault(step, UNUSED);
        }
        if (node.field != FieldMapping.ABSENT) {
            return node.field;
        }
        addField(steps);
        return branchIndexesByField.size() - 1;
    }

    /// Makes `keys` set `flagField` in each object that the paths enter, unless a path has the key. They match as in
    /// [#ofNames]. Call it before the first lookup.
    public void addDeleteFlag(List<String> keys, int flagField) {
        branches.forEach(branch -> keys.forEach(key -> branch.addFlagKey(key, flagField)));
    }

    /// Like [#addDeleteFlag], for the key `op` beside an entered `before` or `after`. Returns whether there is one.
    public boolean addEnvelopeFlag(int flagField) {
        return addEnvelopeFlag(flagField, PathTree::isBranch);
    }

    private boolean addEnvelopeFlag(int flagField, Predicate<PathTree> holdsRow) {
        List<PathTree> envelopes = branches.stream()
                .filter(branch -> holdsRow.test(branch.findChild("before")) || holdsRow.test(branch.findChild("after")))
                .toList();
        envelopes.forEach(envelope -> envelope.addFlagKey("op", flagField));
        return !envelopes.isEmpty();
    }

    /// Returns the field that receives this value, or [FieldMapping#ABSENT].
    int getField() {
        return field;
    }

    boolean isBranch() {
        return branchIndex != NO_BRANCH;
    }

    int getBranchIndex() {
        return branchIndex;
    }

    /// Returns the size of an array with an element for each branch index of this root.
    int getBranchIndexLimit() {
        return ROOT_BRANCH + Math.max(branches.size(), 1);
    }

    /// Returns the branches on the path of a field, from the root on.
    int[] getBranchIndexes(int pathField) {
        return branchIndexesByField.get(pathField);
    }

    /// Returns whether a path starts with an array index.
    boolean readsArrays() {
        return children.keySet().stream().anyMatch(JsonPath.Index.class::isInstance);
    }

    PathTree findChild(String key) {
        PathTree child =
                children.getOrDefault(new JsonPath.Key(normalizesKeys ? FieldMapping.normalizeName(key) : key), UNUSED);
        return child == UNUSED && !deleteFlagsByNormalizedKey.isEmpty()
                ? deleteFlagsByNormalizedKey.getOrDefault(FieldMapping.normalizeName(key), UNUSED)
                : child;
    }

    PathTree findChild(int index) {
        return children.isEmpty() ? UNUSED : children.getOrDefault(new JsonPath.Index(index), UNUSED);
    }

    private void addFlagKey(String key, int flagField) {
        PathTree leaf = new PathTree(false);
        leaf.field = flagField;
        deleteFlagsByNormalizedKey.put(FieldMapping.normalizeName(key), leaf);
    }

    private void addField(List<JsonPath.Step> steps) {
        int[] branchIndexes = new int[steps.size()];
        PathTree node = this;
        for (int depth = 0; depth < steps.size(); depth++) {
            if (!node.isBranch()) {
                node.branchIndex = ROOT_BRANCH + branches.size();
                branches.add(node);
            }
            branchIndexes[depth] = node.branchIndex;
            node = node.children.computeIfAbsent(steps.get(depth), _ -> new PathTree(false));
        }
        node.field = branchIndexesByField.size();
        branchIndexesByField.add(branchIndexes);
    }
}
