package io.cinder.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TokenizerTest {
    @Test
    void dropsCommentsAndTrailingSemicolons() {
        assertThat(listTexts("/* a; */ SELECT 1--2, 2027_sales, .5e-3 -- b\n# c\n`x``y`, @@session.z ;;"))
                .containsExactly(
                        "SELECT", "1", "-", "-", "2", ",", "2027_sales", ",", ".5e-3", "x`y", ",", "session.z", "");
    }

    @Test
    void readsBackAnyQuotedText() {
        var random = new Random(1);
        String alphabet = "'\"`\\%_xn0;?#-/* \n\0é";
        for (int iteration = 0; iteration < 2_000; iteration++) {
            String text = random.ints(random.nextInt(8), 0, alphabet.length())
                    .mapToObj(index -> alphabet.substring(index, index + 1))
                    .collect(Collectors.joining());
            assertThat(listTexts(SqlText.quoteIdentifier(text))).containsExactly(text, "");
            assertThat(listTexts(new StatementTemplate("'?'?/*?*/?").bindParameters(List.of(text, text))))
                    .containsExactly("?", text, text, "");
        }
    }

    @Test
    void reportsLineAndColumnOfUnclosedString() {
        assertThatThrownBy(() -> listTexts("SELECT 1,\n  'a")).hasMessageContaining("line 2, column 3");
    }

    @Test
    void refusesStatementWithTooManyTokens() {
        assertThatThrownBy(() -> listTexts("1,".repeat(8 << 20))).hasMessageContaining("more than 500000 tokens");
    }

    @Test
    void refusesSecondStatement() {
        assertThatThrownBy(() -> new TokenCursor("SELECT 1; DROP TABLE t")).hasMessageContaining("one statement");
    }

    private static List<String> listTexts(String sql) {
        return SqlTokenizer.tokenize(sql).stream().map(Token::text).toList();
    }
}
