package io.cinder.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            ORDER BY size                                      | ABAB axb a_b
            ORDER BY size DESC LIMIT 1 OFFSET 1                | axb
            """)
    void selectsMatchingRowsInOrder(String clauses, String expectedNames) {
        assertThat(RowFilter.parse(new TokenCursor(clauses)).selectRows(List.of("Name", "Size"), ROWS.stream()))
                .map(List::getFirst)
                .containsExactly((Object[]) expectedNames.split(" "));
    }
}
