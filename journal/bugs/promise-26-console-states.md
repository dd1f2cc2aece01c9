# PROMISE-26: the console showed stale, cut or false states

**Found by.** An independent test of the console in Chromium, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Recent loads stopped refreshing after a search | The poll skipped the costly search | Polls of the newest attempts are merged into its result |
| Refused pushes were invisible | Only started pushes were counted | The routes count their refusals |
| Sign out did nothing on a paused node | It relied on a reload | The page is cleared first, and reloads once the node answers |
| The tables ended at 1,000; "No tables" for a prefix | No note | Notes for both |
| "No recent attempt" above a committed one | The text ignored dropped tables | Another text if attempts exist |
| "Failed to fetch" for a query that fails late | A browser hides an aborted body | `error_line=true` ends the response with the error |
| A dead node's disk and segments changed; no sign of a decommission | Defaults stood in for a heartbeat | "unknown", and a badge |
| A coordinator outage blamed the node | Every timeout did | The page checks whether the node has answered other requests |
| "Rows loaded" for a running file load | One text for all states | "written but not committed" |
| "Degraded but safe" with one copy left | The leader did not report it | `hasSingleCopy`, and a banner |
| A failed attempt's rejected rows under VISIBLE | The newest rejections were shown | Those of aborted attempts are omitted |

**Tests.** `ConsoleTest`, in a browser. It does not cover 1,000 tables, the decommission badge or a running file load.

**Cost.** `cinder_pushes_total` now includes refusals, such as `AUTHENTICATION_FAILED`.
