package io.cinder.sql.planner;

import com.google.common.collect.Sets;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlKind;

/// Expands `ROLLUP`, `CUBE` and `GROUPING SETS` into the sets of key columns by which to group.
final class GroupingSets {
    static final Set<SqlKind> KINDS = Set.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS);

    private GroupingSets() {}

    /// @param elements the column IDs of each operand of the clause
    /// @param plainKeys the column IDs of the other keys of the `GROUP BY`, which are in every set
    static List<Set<Integer>> expandSets(
            SqlKind kind, List<List<Integer>> elements, Set<Integer> plainKeys, PlanContext context) {
        List<Set<Integer>> sets = new ArrayList<>();
        if (kind != SqlKind.GROUPING_SETS) {
            sets.add(Set.copyOf(plainKeys));
        }
        long keyCount = 0;
        for (List<Integer> element : elements) {
            List<Set<Integer>> baseSets = switch (kind) {
                case ROLLUP -> List.of(sets.getLast());
                case CUBE -> List.copyOf(sets);
                default -> List.of(plainKeys);
            };
            for (Set<Integer> base : baseSets) {
                sets.add(Set.copyOf(Sets.union(base, Set.copyOf(element))));
                keyCount += 1 + sets.getLast().size();
                context.checkNodeCount(keyCount);
            }
        }
        if (new HashSet<>(sets).size() < sets.size()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED, "A GROUP BY with subtotals cannot repeat a key or a grouping set");
        }
        return kind == SqlKind.GROUPING_SETS ? sets : sets.reversed();
    }
}
