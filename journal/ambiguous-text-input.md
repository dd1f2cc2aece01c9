# Ambiguous text input

## Problem

These loaded without an error: `1;1.000` into INT as 1, `columns: id,paylaod` with NULL in `payload`, and stray bytes in
strings from CR CR LF, repeated byte order marks and UTF-16 without a mark.

## A point that may group digits

| Option | Result |
|---|---|
| Infer the locale from other values | Not built. A row's value would depend on its batch. |
| Reject `1.234` in every column until a separator is declared | Not built. It would fail the DOUBLE values of every connector. |
| Reject it where three fractional digits exceed the scale, and everywhere if semicolons separate fields | Chosen. The first case already took the general conversion, so only semicolon files pay for another pass. |

With other separators, `1.234` in a DOUBLE or in a DECIMAL of scale 3 or more remains a fraction.

## Names in `columns`

The edit distance of [JSON keys](json-key-spelling.md) would miss `qty` for `quantity`. So the rule for headers applies:
an unused name or a column without a field, but not both. Doris users skip fields with arbitrary names, so the usual
placeholders are exempt.

## UTF-16 without a mark

NUL is valid UTF-8, and refusing every NUL would make a connector fail on a rare value. Alternating NULs alone miss text
that starts in Cyrillic, whose UTF-16 bytes are all ASCII. So the first 256 bytes are decoded in each wide encoding, and
the input is refused if it then starts with ASCII, or if most of its delimiter bytes are delimiters. The guess is used
only to refuse. It also exposed the converse: with the wrong wide `encoding` a file is one line, so `skip_lines: 1`
loaded no rows and succeeded.
