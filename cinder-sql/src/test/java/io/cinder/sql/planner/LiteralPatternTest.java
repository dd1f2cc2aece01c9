package io.cinder.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.sql.statement.TokenCursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralPatternTest {
    private static final String SQL = "SELECT 1 FROM t WHERE a = 10 AND b = 'x' AND c > DATE '2027-01-08' LIMIT 5";

    @ParameterizedTest
    @ValueSource(
            strings = {
                SQL,
                SQL + " ;\n",
                "SELECT 1 FROM t WHERE a = 999999999999999999 AND b = '' AND c > DATE '2020-02-29' LIMIT 5",
                "SELECT 7 FROM t WHERE a = 0070 AND b = 'a\" -- /* ; ?' AND c > DATE '2027-01-08' LIMIT 5"
            })
    void givesConstantsOfParser(String text) {
        assertThat(createPattern(SQL).matchText(text))
                .isEqualTo(parseQuery(text).constants());
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " -> ", quoteCharacter = '~', textBlock = """
            a = 10 -> a = 10.5
            a = 10 -> a = 1e1
            a = 10 -> a = 0x10
            a = 10 -> a = -10
            a = 10 -> a = '10'
            a = 10 -> a = 10b
            a = 10 -> a = 9999999999999999999
            a = 10 -> a = 10 OR 1
            'x' -> 'x''y'
            'x' -> 'x\\'
            'x' -> 'x' OR b = 'y'
            'x' -> "x"
            'x' -> 'x
            2027-01-08 -> 2027-02-30
            LIMIT 5 -> LIMIT 6
            LIMIT 5 -> LIMIT 55
            LIMIT 5 -> LIMIT 5; SELECT 1
            """)
    void refusesTextWithOtherTokens(String original, String replacement) {
        assertThat(createPattern(SQL).matchText(SQL.replace(original, replacement)))
                .isNull();
    }

    /// The plan may rely on their equality.
    @Test
    void keepsLiteralsThatShareConstant() {
        LiteralPattern pattern = createPattern("SELECT a + 1 FROM t WHERE b = 2 GROUP BY a + 1");

        assertThat(pattern.matchText("SELECT a + 1 FROM t WHERE b = 1 GROUP BY a + 1"))
                .hasSize(2);
        assertThat(pattern.matchText("SELECT a + 3 FROM t WHERE b = 2 GROUP BY a + 1"))
                .isNull();
    }

    private static LiteralPattern createPattern(String sql) {
        return new LiteralPattern(sql, parseQuery(sql), _ -> true);
    }

    private static ParsedQuery parseQuery(String sql) {
        var tokens = new TokenCursor(sql);
        return QueryParser.parseStatement(
                tokens, QueryEnvironment.ofDatabase("db"), PlanningBudget.createStandalone(tokens));
    }
}
