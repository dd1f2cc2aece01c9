package io.cinder.server.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.sql.statement.TokenCursor;
import org.junit.jupiter.api.Test;

class StatementExcerptsTest {
    @Test
    void logsNoLiteralCommentCredentialOrLineBreak() {
        assertThat(formatForLog("DELETE FROM `a\nb` /* it's Ann */ WHERE name IN ('Ann', 0x41) OR id=-7"))
                .isEqualTo("DELETE FROM a b WHERE name IN (?, ?) OR id=-?");
        assertThat(formatForLog("LOAD LABEL a WITH S3 ('s3.secret_key' = unquoted)"))
                .isEqualTo("LOAD LABEL a WITH S3 (?...");
    }

    private static String formatForLog(String sql) {
        return StatementExcerpts.formatEndedStatement(new TokenCursor(sql));
    }
}
