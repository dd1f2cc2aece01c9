# Exact values in loads and INSERT

## Problem

The transform `x / 1000000000000000000` stored 0 in a `DECIMAL(38,18)` for x = 1, and `round(x, 2)` rejected
`0.30000000000000004`. Both had one cause: every intermediate value had a fixed scale. A field was a `DECIMAL(38,9)`, and
a quotient had four more digits, as in MySQL. The check that a result fits its column saw only the rounded value.

## Options

Only the last was built, and none was timed.

| Option | Counter-example |
|---|---|
| Another fixed scale | 38 digits cannot hold both an integer of 30 digits and a fraction of 17. |
| The target column's scale for each quotient | `round(x / 3, 2)` rounds twice, and `x / 3` is still rounded silently. |
| Fractions | None, but every function and cast would need a second kind of number. |
| A decimal without a fixed scale, held as text | Its bytes cannot be sorted or hashed. |

So the type exists only in expressions whose result is stored: all of a transform, and the columns of an `INSERT` that
no later step reads. Quotients have 120 digits and other results 100, which makes `floor(x / 3 * 3)` equal `x`. An
endless quotient never fits a column, and is rejected by the existing check.

The first version missed `x / 1e18` and `x / pow(10, 18)`. Their divisor is a DOUBLE, so 3000000000000000101 gives 3.0,
which also passes the check for more than 15 digits. A constant beside an exact operand now means its decimal digits.

## Text compared with numbers

Queries do not use the new type, because a replica of 0.1.0 would compare it as text. They send the number and the text
without a cast, number first, which both releases compare exactly. A join hashes both sides as DOUBLE and repeats the
exact comparison on the matches.
