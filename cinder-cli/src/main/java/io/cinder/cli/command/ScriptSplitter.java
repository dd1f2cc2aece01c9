package io.cinder.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Splits SQL text at the semicolons that are outside quotes and comments, as its lines arrive.
final class ScriptSplitter {
    /// Possessive quantifiers keep the match iterative, so a long literal cannot overflow the stack.
    private static final Pattern TOKEN = Pattern.compile("""
            (?<ignored> \\s++ | (?:--(?=\\s)|\\#)[^\\n]*+ | /\\*.*?\\*/ )
            | '(?:[^'\\\\]++|\\\\.)*+' | "(?:[^"\\\\]++|\\\\.)*+" | `[^`]*+`
            | \\w++ | (?!/\\*)[^'"`]
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private final StringBuilder statement = new StringBuilder();

    /// Text that starts with a quote or comment whose end has not arrived.
    private String unterminatedText = "";

    /// Returns the statements that `line` completes.
    List<String> addLine(String line) {
        List<String> statements = new ArrayList<>();
        String text = unterminatedText + line + "\n";
        Matcher token = TOKEN.matcher(text);
        for (; token.lookingAt(); token.region(token.end(), text.length())) {
            if (token.group().equals(";")) {
                removeStatement().ifPresent(statements::add);
            } else if (!statement.isEmpty() || token.group("ignored") == null) {
                statement.append(token.group());
            }
        }
        unterminatedText = text.substring(token.regionStart());
        return statements;
    }

    /// Returns the statement after the last semicolon.
    Optional<String> endInput() {
        statement.append(unterminatedText);
        return removeStatement();
    }

    boolean isWithinStatement() {
        return !statement.isEmpty() || !unterminatedText.isEmpty();
    }

    private Optional<String> removeStatement() {
        String text = statement.toString().strip();
        statement.setLength(0);
        return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }
}
