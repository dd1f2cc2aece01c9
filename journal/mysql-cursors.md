# Cursors in the MySQL protocol

## Problem

Connector/J 9.7 with `useCursorFetch=true` returned no rows. Cinder answered without a cursor, and the driver took the
EOF packet after the columns for the end of the rows.

## Options

The first two were ruled out by reading the driver, and not built.

| Option | Result |
|---|---|
| `CLIENT_DEPRECATE_EOF`, which removes that packet | Right for 9.7, but the driver of 2020 always consumes one packet there, which would be the first row. |
| Cursors alone | The driver requests one only for a statement that was prepared with columns, and Cinder reported none. |
| Cursors, and columns at preparation | Chosen. A preparation now plans its query, with NULL parameters, but does not run it. |

A cursor keeps its query's memory and admission permit. So a connection may have 8, and an idle connection closes those
whose statement has timed out.
