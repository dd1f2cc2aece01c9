# Nested values are canonical JSON text

## The problem

A receipt is a header with arrays of lines and payments. Release 0.3.0 refused `JSON`, `ARRAY`, `MAP` and `STRUCT`, and a STRING
that held the array had no path function and no `UNNEST`. In an evaluation, nested types caused three of nine refusals among the
tables in connector manuals.

## Options

| Representation | What has to change |
|---|---|
| Validated text in the string vectors | Only readers and expressions |
| A binary encoding with offsets, in the same vectors | The same, and every writer of results, exports and error messages |
| A column for each leaf, with offsets or levels | Vectors, segments, sorting, merges, views, key tables, partial updates and the exchange of batches |

Text was built. Leaf columns were not, but a child table stores the same values in the same column encodings, so it measures what
they could reach at best. It also repeats the parent's key in each row, where leaf columns would store one length per receipt.

## Measurements

500,000 receipts with 3,996,699 lines of four fields, and 20,000 products with Zipf frequencies. One node with one replica, on four
cores of a machine whose load average was above 50, so only the ratios mean much. The figures are the node's CPU time in
nanoseconds per line: the last three of eight loads, and three runs of each query. All forms gave the same answers.

| | Leaf columns | `ARRAY<STRUCT>` | `JSON` | STRING |
|---|--:|--:|--:|--:|
| Load | 393–435 | 863–918 | 818–858 | 373–415 |
| Stored bytes per line, with the header | 6.1 | 12.0 | 12.0 | 12.0 |
| `SUM(quantity)` of all lines | 7–11 | 204–216 | 368–500 | |
| The top products by amount | 30–38 | 288–358 | 651–746 | |
| Receipts by the product of their first line | 13–15 | 54–58 | 52–55 | 838–916 |

The load and the size of leaf columns are those of a parent and a child table. Their queries ran on a flat table, which loaded in 355
to 408 ns and took 6.5 bytes.

So text costs twice the load time and twice the space, and 10 to 25 times the CPU time of a query that reads all lines. That is
acceptable for attributes and for tables of moderate size, and not for the main fact table, which the manual sends to child tables.
A STRING is 16 times slower than `JSON` for a path, because each query must validate the whole text first.

## What keeps the format open

- The column's type has the element types, and the text has every field in the order of the type, with the scale of each decimal.
  So text converts to leaves and back without loss, and a merge could write either.
- Segments store no types. A later segment version can hold leaves for a column, and its reader can assemble text for expressions
  that need the whole value.
- A plan names a field by its index (`$field_at`), and `Unnest` is one step, so a scan could take over both.

## Speed

A field was first found by walking all keys, and a value was skipped one byte at a time. Commit 1a606b93 skips eight bytes at a time
by counting quotes, and adds up the known lengths of a STRUCT's keys. In a loop on one core, in nanoseconds per line:

| | Before | After |
|---|--:|--:|
| Skip a line | 52–59 | 38–50 |
| Read the second field | 56–66 | 45–47 |
| Read the fourth field | 70–73 | 47–50 |
| Validate a line | 190–201 | 179–217 |

The same commit copied short tokens as words and scanned strings by words during validation, which gained nothing measurable.
`SUM(quantity)` fell from 373–420 to 204–283 ns, but the machine's load differed between those runs. The next step is to let `Unnest`
decode the fields that the query reads, instead of copying each element and searching it once per field.

`UNNEST` repeats a row, so a function of the whole document ran once per element, which is quadratic. Such functions now run once
for consecutive rows with the same dictionary code.

## Rules, and why

- **A duplicate key is rejected.** Keeping the first or the last one loses a value, and the peers disagree about which.
- **An unknown member of a STRUCT is rejected,** although a row may have unknown keys. A STRUCT is one value, which is stored exactly or
  not at all.
- **A string for a JSON column.** The first version always kept it as a JSON string. That is exact, but the connectors of Doris and
  Debezium send documents as strings, so every path would silently have been NULL. Always parsing it would turn the string `"17"` into
  a number. Now a string that starts like a document is rejected until `parse_json_strings` says what it is.
- **No implicit cast of an array to text.** The first version had one, and `REVERSE([1,2])` returned `]2,1[`.
- **No comparison or grouping.** `{"a":1,"b":2}` and `{"b":2,"a":1}` are equal values with different text, and so are `1.0` and `1`.

## One gate for new syntax

Functions were first gated on bound expressions, and only in `DELETE`. But views and load jobs store SQL text, which a node of 0.3.0
would fail to plan, and constant folding hides calls from a bound expression. `AddedSyntax` therefore tests the syntax tree. Its first
version walked trees with shared nodes without a size check, and a nested `CASE` took exponential time; the test of planning limits
found that.

## Exact percentiles

A state with all values of a group would be one string, which can exceed a message. Replicas instead group by the value and count its
rows, as they do for `DISTINCT`. That reuses their bounded partial aggregates, and moves each distinct value once per task.
