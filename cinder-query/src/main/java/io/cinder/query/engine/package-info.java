/// Plans queries, and runs the part of them that belongs on the receiving node.
///
/// Join sizes are estimated from the row counts after pruning. Small inputs are sent to the replicas, unless their
/// copies would outnumber the streamed rows, or an outer join keeps the smaller input. For `GROUP BY ... ORDER BY
/// total DESC LIMIT n` with a count or an exact sum, replicas with many groups send only the candidates, in two scans.
/// `ROW_NUMBER() ... <= n`, for `n` up to 100, holds only `n` rows per partition. Above `Gather`, only the merge of
/// many groups is parallel.
@NullMarked
package io.cinder.query.engine;

import org.jspecify.annotations.NullMarked;
