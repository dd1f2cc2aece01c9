# Parsing CSV and JSON

## Problem

Parsing is the largest stage of a push. An earlier prototype converted sales CSV at about 2,000 MB per CPU-second, where
FastCSV with the JDK's parsers reached 150. But it had no quoting, CRLF, escapes, varying key order, wide decimals or
per-row errors. The goal was all of those at 1,500 MB per CPU-second for sales CSV, 2,000 for its JSON, and 300 for any
other shape.

## Design

- Tokenizers only locate fields. Both formats share the converters, which fill one column of a block at a time.
- `ValueCaster`, on the JDK's parsers, defines what is valid. A fast loop may only accept a value or defer it, never
  reject it, and a property test compares the two for every type.
- Nothing counts lines while tokenizing. Rows keep their byte offset, and one vector pass maps offsets to lines.
- Unescaping goes to scratch memory instead of in place, so the input can be hashed while it is parsed.
- The string hash table is a cache without probing: dictionaries may hold duplicates, so a collision costs one entry.

## Method

`ParserBenchmark` times a copy of the body, the options, the splitter and the parser, on 1 MB bodies. The host was shared:
one build gave 401 and 693 within the same process. So builds were compared in one JVM, each in its own class loader,
alternating body by body with a plain byte loop that indexes separators. Figures are medians of 200 bodies in MB per
second of wall time. **The byte loop ran at 550 to 1,200, against 1,540 for a similar loop in the prototype's best run.**

## Each change

| Change | Input | Before | After | Kept |
|---|---|---|---|---|
| Integers and decimals in vector lanes instead of SWAR per field | sales CSV | 436 | 530 | Yes |
| String cache: 16-bit slots, half as many, mask tables, two-word append | sales CSV | 530 | 580 | Yes |
| Both, under `-XX:UseAVX=2` | sales CSV | 343 | 408 | Yes |
| Quoted blocks through the delimiter index (measured together with the vector lanes) | all fields quoted | 212 | 385 | Yes |
| One loop without calls for predicted JSON members | sales JSON, two runs | 502; 686 | 602; 772 | Yes |
| Vector search for the end of a JSON string | sales JSON, two runs | 602; 772 | 629; 797 | No: 4% for a second implementation |
| One-word shortcut for short JSON numbers | sales JSON, two runs | 629; 797 | 638; 847 | No: 1 to 6% for a second grammar |

Wrong guesses:

- Scalar SWAR digits would be enough, because the prototype lost only 18% with them. With signs, NULLs and bounds checks
  they took 40% of the profile.
- Collecting deferred rows without a branch would help, since NULLs are unpredictable. A branch was no slower (440
  against 479, in separate processes), so the loops use one.
- Transparent huge pages would explain the distance to the prototype. They gave no gain (448, with the byte loop at 579).

## Result

| Input | First version | Now | Byte loop at the time |
|---|---|---|---|
| sales CSV | 373 | 487 (best 897) | 612 |
| sales CSV, CRLF | 342 | 440 | 555 |
| sales CSV, all fields quoted | 170 | 334 | 595 |
| sales JSON lines | 393 | 522 | 648 |
| sales JSON, one array | 627 | 778 | 1,022 |
| sales JSON, pretty-printed | 744 | 857 | 959 |
| sales JSON, keys shuffled in every row | 217 | 209 | 548 |
| 17-digit doubles | 242 | 237 | 643 |
| 38-digit decimals | 395 | 447 | 782 |
| UUIDs | 906 | 895 | 914 |
| 90% NULL | 150 | 195 | 567 |
| 200 integer columns, CSV | 592 | 882 | 1,061 |
| 200 integer columns, JSON | 773 | 996 | 1,210 |
| Long text with doubled quotes | 325 | 339 | 896 |
| Long JSON text with escapes | 200 | 205 | 855 |

The goals for sales were not reached, and four shapes were under 300. Sales runs at 0.8 to 0.9 times the byte loop,
which would be about 1,300 under the prototype's conditions; that is an extrapolation. In sales CSV, strings now take
35% of the profile, numbers 25%, the index 14% and dates 10%. In JSON, the scanner takes half: each member's position
depends on the previous one, so a structural index is the next thing to try.

## JSON under shallow inlining

With the servers' inlining limits, the loop over predicted members made two or three calls per member. The host's speed
varied twofold, so the measure is the tokenizer's share of the profile divided by that of the unchanged converters, on
1 MB bodies of sales JSON, in one or two runs each.

| Variant | Tokenizer / converters | Kept |
|---|---|---|
| Start | 1.85, 1.76 | |
| The four callees inlined by compiler commands | 1.46 | No |
| No calls for short values, with words for strings | 1.40 | Only without the Vector API |
| The same, with one 32-byte vector per string | 1.38, 1.19 | Yes |

That is about a fifth of the parser's time. By that estimate, JSON still costs 1.6 times as much per row as CSV. A
structural index was not built: it needs about as many instructions per member, and the prototype had gained nothing
from one.

## Files as users save them

About 210 variants of CSV, TSV and JSON samples were pushed to a cluster. Two kinds loaded other rows without an error:

- A space after each separator stayed in every string. Such input now needs `trim_space`, set to either value. A first
  rule that judged one row refused valid random CSV in the property test, and a second missed files with quoted fields.
- A line of only separators became a row of NULLs and empty strings if the table allowed those. That was kept at first,
  as the only spelling of such a row. With string columns, it is now rejected unless `skip_empty_rows` is set.
