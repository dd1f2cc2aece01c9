package io.cinder.protocol.metadata;

import com.google.common.base.Ascii;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// How the list of columns under a table's name has changed since its creation, or since a user last confirmed it.
///
/// A load without column names may still follow any list of that period. While lists only grow or only shrink, each has
/// its own length, so the number of fields exposes an outdated one. The state is a table property from
/// `Feature.INPUT_CONTRACTS` on.
public enum ColumnOrder {
    CONFIRMED,
    /// Columns were only added.
    EXTENDED,
    /// Columns were only dropped.
    REDUCED,
    /// An earlier list may have the current length.
    AMBIGUOUS;

    public static final String PROPERTY = "column_order";
    public static final String CONFIRMED_VALUE = "confirmed";

    private static final int MAX_LISTED_CHARACTERS = 200;

    public static ColumnOrder of(TableDefinition table) {
        String value = table.properties().get(PROPERTY);
        return value == null ? CONFIRMED : valueOf(value.toUpperCase(Locale.ROOT));
    }

    /// Returns `next` with the state that results if it receives the loads of `previous`.
    public static TableDefinition recordChange(TableDefinition previous, TableDefinition next) {
        ColumnOrder earlier = of(previous);
        ColumnOrder change = compareNames(listNames(previous), listNames(next));
        ColumnOrder result =
                earlier == CONFIRMED ? change : change == CONFIRMED || change == earlier ? earlier : AMBIGUOUS;
        Map<String, String> properties = new TreeMap<>(next.properties());
        properties.put(PROPERTY, result.name().toLowerCase(Locale.ROOT));
        properties.remove(PROPERTY, CONFIRMED_VALUE);
        return new TableDefinition(next.name(), next.schema(), next.replicaCount(), properties);
    }

    /// Like [#recordChange], for a new table with the name of the dropped `previous`. A name is often reused for
    /// unrelated
    /// rows, so this counts only a list of the same length in which a column has moved, or which is unchanged.
    public static TableDefinition recordCreation(TableDefinition previous, TableDefinition created) {
        List<String> previousNames = listNames(previous);
        List<String> names = listNames(created);
        boolean hasMovedColumn = previousNames.size() == names.size()
                && IntStream.range(0, names.size())
                        .anyMatch(index -> !names.get(index).equals(previousNames.get(index))
                                && previousNames.contains(names.get(index)));
        return hasMovedColumn || names.equals(previousNames) ? recordChange(previous, created) : created;
    }

    /// Throws if the fields of a load without column names could be those of an earlier list of columns.
    ///
    /// @param hasOptionalFields whether the load accepts several numbers of fields
    public static void checkConfirmed(TableDefinition table, boolean hasOptionalFields) {
        ColumnOrder state = of(table);
        if (state == AMBIGUOUS || (hasOptionalFields && state != CONFIRMED)) {
            String names = Ascii.truncate(String.join(", ", listNames(table)), MAX_LISTED_CHARACTERS, "...");
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    ("The columns of table '%s' have changed to (%s), and this load names no columns, so its values could "
                                    + "land in the wrong ones. Name them with the columns option, a CSV header or a column "
                                    + "list. Once every client uses the new order, run ALTER TABLE `%s` SET (\"%s\" = \"%s\")")
                            .formatted(table.name(), names, table.name(), PROPERTY, CONFIRMED_VALUE));
        }
    }

    private static ColumnOrder compareNames(List<String> previous, List<String> next) {
        if (previous.equals(next)) {
            return CONFIRMED;
        }
        return isSubsequence(previous, next) ? EXTENDED : isSubsequence(next, previous) ? REDUCED : AMBIGUOUS;
    }

    private static boolean isSubsequence(List<String> part, List<String> whole) {
        int matchedCount = 0;
        for (String name : whole) {
            if (matchedCount < part.size() && part.get(matchedCount).equals(name)) {
                matchedCount++;
            }
        }
        return matchedCount == part.size();
    }

    private static List<String> listNames(TableDefinition table) {
        return table.schema().getVisibleColumns().stream()
                .map(column -> column.name().toLowerCase(Locale.ROOT))
                .toList();
    }
}
