package io.cinder.sql.statement;

import com.google.common.base.Ascii;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.stream.Stream;

/// Explains a statement that no parser accepts.
public final class UnsupportedStatements {
    private UnsupportedStatements() {}

    /// Throws `UNSUPPORTED` for a known statement of Doris, StarRocks or MySQL, and returns a syntax error otherwise.
    public static CinderException diagnoseStatement(TokenCursor tokens) {
        tokens.refuse(
                "INSERT the whole row into a PRIMARY KEY or UNIQUE KEY table; for other tables, use DELETE or REVERT LOAD, then load again",
                "REPLACE",
                "MERGE");

        tokens.refuse("read the rows with SELECT", "EXPORT");
        tokens.refuse("push the file over HTTP, or use LOAD LABEL", "LOAD DATA", "COPY INTO");
        tokens.refuse("use BEGIN and COMMIT, which take no locks", "LOCK TABLES", "UNLOCK TABLES", "XA");
        tokens.refuse("use the prepared statements of the client driver", "PREPARE", "EXECUTE");
        tokens.refuse("grant privileges to users directly", "CREATE ROLE", "DROP ROLE");
        tokens.refuse("explain its query alone", "EXPLAIN INSERT", "EXPLAIN ANALYZE INSERT");
        tokens.refuse(
                "compaction and repair are automatic, and plans use no statistics", "ANALYZE", "OPTIMIZE", "REPAIR");
        if (Stream.of("CREATE", "DROP", "ALTER", "SHOW", "ADMIN", "RENAME", "CALL")
                .anyMatch(tokens::isAt)) {
            String text = Ascii.truncate(tokens.takeRemainingText(), 80, "...");
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "'%s' is not supported: docs/statements.md lists the statements".formatted(text));
        }
        return tokens.createError("a statement");
    }
}
