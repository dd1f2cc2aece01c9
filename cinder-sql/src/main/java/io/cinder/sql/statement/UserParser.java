package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Parses [UserStatement]s.
public final class UserParser {
    private static final String WILDCARD = "*";
    /// Basic authentication cannot carry a colon in a user name.
    private static final Pattern USER_NAME = Pattern.compile("[\\p{L}\\p{N}_.-]{1,64}");

    private UserParser() {}

    public static Optional<UserStatement> parseStatement(TokenCursor tokens) {
        if (tokens.accept("CREATE USER")) {
            return Optional.of(new UserStatement.Create(
                    tokens.accept("IF NOT EXISTS"), parseUserName(tokens), parsePassword(tokens, "IDENTIFIED BY")));
        }
        if (tokens.accept("DROP USER")) {
            return Optional.of(new UserStatement.Drop(tokens.accept("IF EXISTS"), parseUserName(tokens)));
        }
        if (tokens.accept("ALTER USER")) {
            return Optional.of(
                    new UserStatement.SetPassword(parseUserName(tokens), parsePassword(tokens, "IDENTIFIED BY")));
        }
        if (tokens.accept("SET PASSWORD")) {
            return Optional.of(new UserStatement.SetPassword(parseForClause(tokens), parsePassword(tokens, "=")));
        }
        if (tokens.isAt("GRANT") || tokens.isAt("REVOKE")) {
            return Optional.of(parseGrantChange(tokens));
        }
        if (tokens.accept("SHOW GRANTS")) {
            return Optional.of(new UserStatement.ShowGrants(parseForClause(tokens)));
        }
        return tokens.accept("SHOW USERS", "SHOW ALL GRANTS")
                ? Optional.of(new UserStatement.ShowUsers())
                : Optional.empty();
    }

    private static @Nullable String parseForClause(TokenCursor tokens) {
        return tokens.accept("FOR") && !tokens.accept("CURRENT_USER ( )", "CURRENT_USER")
                ? parseUserName(tokens)
                : null;
    }

    private static String parseUserName(TokenCursor tokens) {
        String name = tokens.parseIdentifierOrString();
        if (!USER_NAME.matcher(name).matches()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid user name '%s': expected 1 to 64 letters, digits, '_', '.' or '-'".formatted(name));
        }
        if (tokens.accept("@") && !tokens.parseIdentifierOrString().equals("%")) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "A host restriction is not supported: write '%s' or '%s'@'%%'".formatted(name, name));
        }
        return name;
    }

    private static String parsePassword(TokenCursor tokens, String introducer) {
        tokens.expect(introducer);
        boolean wrapped = tokens.accept("PASSWORD (");
        String password = tokens.parseString();
        if (wrapped) {
            tokens.expect(")");
        }
        if (password.isEmpty()) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, "The password must not be empty");
        }
        return password;
    }

    private static UserStatement parseGrantChange(TokenCursor tokens) {
        boolean granted = tokens.takeToken().matches("GRANT");
        List<String> privilegeNames = tokens.parseList(() -> parsePrivilegeName(tokens));
        tokens.expect("ON");
        QualifiedName scope = parseScope(tokens);
        tokens.expect(granted ? "TO" : "FROM");
        tokens.refuse("grant privileges to users directly", "ROLE");
        tokens.accept("USER");
        String userName = parseUserName(tokens);
        tokens.refuse("only users with ADMIN on *.* manage grants", "WITH GRANT OPTION");
        return new UserStatement.ChangeGrants(granted, privilegeNames, scope, userName);
    }

    private static String parsePrivilegeName(TokenCursor tokens) {
        if (tokens.accept("LOAD", "LOAD_PRIV", "INSERT")) {
            return "LOAD";
        }
        if (tokens.accept("SELECT", "SELECT_PRIV")) {
            return "SELECT";
        }
        if (tokens.accept("ADMIN", "ADMIN_PRIV", "ALL PRIVILEGES", "ALL")) {
            return "ADMIN";
        }
        if (tokens.accept("MONITOR")) {
            return "MONITOR";
        }
        throw tokens.createError("MONITOR, LOAD, SELECT or ADMIN");
    }

    private static QualifiedName parseScope(TokenCursor tokens) {
        if (tokens.accept("* . * . *", "* . *")) {
            return new QualifiedName(WILDCARD, WILDCARD);
        }
        if (tokens.accept("ALL TABLES IN DATABASE", "DATABASE")) {
            return new QualifiedName(tokens.parseIdentifier(), WILDCARD);
        }
        tokens.accept("TABLE");
        String first = tokens.parseIdentifier();
        if (!tokens.accept(".")) {
            return new QualifiedName(null, first);
        }
        return new QualifiedName(first, tokens.accept(WILDCARD) ? WILDCARD : tokens.parseIdentifier());
    }
}
