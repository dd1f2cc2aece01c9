package io.cinder.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScriptSplitterTest {
    private final ScriptSplitter splitter = new ScriptSplitter();

    @Test
    void ignoresSemicolonsInQuotesAndComments() {
        assertThat(splitter.addLine("-- it's; first\nSELECT 'a;''b\\';', `c;`, \"d;\" /* ; */;; SELECT 1--1; # last;"))
                .containsExactly("SELECT 'a;''b\\';', `c;`, \"d;\" /* ; */", "SELECT 1--1");
        assertThat(splitter.endInput()).isEmpty();
    }

    @Test
    void continuesLiteralAcrossLines() {
        assertThat(splitter.addLine("SELECT 'a;")).isEmpty();
        assertThat(splitter.addLine("b'; SELECT 'unterminated")).containsExactly("SELECT 'a;\nb'");
        assertThat(splitter.endInput()).contains("SELECT 'unterminated");
    }

    @Test
    void acceptsLongLiteralWithManyEscapes() {
        String sql = "SELECT '" + "a\\'".repeat(200_000) + "'";
        assertThat(splitter.addLine(sql + ";")).containsExactly(sql);
    }
}
