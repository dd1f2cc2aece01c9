package io.cinder.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFilterTest {
    private static final List<List<Object>> ROWS =
            List.of(List.of("a_b", 10L), List.of("axb", 9L), Arrays.asList("ABAB", null));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            LIKE 'a_b'                                         | a_b axb
            LIKE 'a\\_b'                                       | a_b
            LIKE '%ab'                                         | ABAB
            WHERE size != 9                                    | a_b
            WHERE name = 'abab' OR name LIKE 'a%' AND size = 9 | axb ABAB
            WHERE name NOT IN ('axb', 'abab')                  | a_b
            WHERE name = axb OR name = 'size'                  | axb
            ORDER BY size                                      | ABAB axb a_b
            ORDER BY size DESC LIMIT 1 OFFSET 1                | axb
            """)
    void selectsMatchingRowsInOrder(String clauses, String expectedNames) {
        assertThat(RowFilter.parse(new TokenCursor(clauses)).selectRows(List.of("Name", "Size"), ROWS.stream()))
                .map(List::getFirst)
                .containsExactly((Object[]) expectedNames.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE name != size", "WHERE name IN ('a', `Size`)"})
    void refusesAComparisonOfTwoColumns(String clauses) {
        RowFilter filter = RowFilter.parse(new TokenCursor(clauses));

        assertThatThrownBy(() -> filter.selectRows(List.of("Name", "Size"), ROWS.stream()))
                .hasMessageContaining("Cannot compare with the column");
    }
}
