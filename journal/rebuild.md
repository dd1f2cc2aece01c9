# Rebuilding a lost node

## The question for separate machines

Does a rebuild reach the sum of its targets' limits, and do pushes and queries keep their p99 within 1.5x + 20 ms
meanwhile? On one machine, all nodes share one disk and a loopback without a limit, so neither a saturated source nor a
queue on a link can show. Ten nodes are about the fewest with clearly more sources than the two of 0.1.0, also after
three losses in a row.
