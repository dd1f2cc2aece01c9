# One grammar

**Problem.** Statements had a hand-written parser, but a query was rewritten token by token into text for Calcite's parser:
`a DIV b` became `a % $div() % b`, and `REGEXP` became `SIMILAR TO`. Another pass replaced `@@variables` by text. The rewriter
guessed its context from neighboring tokens, and views would have needed a third pass.

**Options.** Only the last was built.

- Calcite's parser, generated from a changed template. It adds JavaCC and FMPP to the build, reserves `value`, `day` and `time`,
  and would still leave the statements with a parser of their own.
- An ANTLR grammar for everything. It replaces 2,000 working lines, and a visitor that builds Calcite's tree is about as long as a parser.
- Recursive descent over the statements' `TokenCursor`, building Calcite's tree directly.

The parser knows which names are tables, so it authorizes and qualifies them, and expands views in place. Calcite gets no default
database, so a `WITH` query cannot capture a table of a view. Every query is parsed; only planning is cached.

**Three wrong answers of 0.1.0** appeared in tests written from MySQL's rules, which the random comparison with DuckDB had no templates for.

| Query | Was |
|---|---|
| `FROM a, b RIGHT JOIN c ON ...` | Joined as `(a, b) RIGHT JOIN c` |
| `OVER (w ROWS 1 PRECEDING)` with a named window `w` | The frame was ignored |
| `WITH t AS (...) SELECT * FROM T` | The stored table `t` was read |

`RowFilter`, the `WHERE` of `SHOW`, stays a separate production: it ignores letter case and takes bare words as values, unlike a query.

## Views

A view stores its text, its default database and its column names, so `*` does not expose a column that is added later. Its tables are
checked against the current grants of its definer. A check at creation alone would have let a user keep reading after a `REVOKE`.
