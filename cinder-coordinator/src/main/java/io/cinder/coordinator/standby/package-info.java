/// Standby databases, which follow a *source* in another cluster.
///
/// > A standby's tables, rows, removals and offsets are those of one snapshot of its source, the *cursor*. It takes no
/// > write until it has all labels of that snapshot, and none of a later one.
///
/// The standby pulls, so the source keeps nothing for it except a ring of changed label keys. One node of the standby
/// runs each *round*:
///
/// 1. It reads how the source's current snapshot differs from the cursor.
/// 2. Nodes fetch the new versions of each changed tablet, and prepare them in open transactions. New tables are
///    *hidden*, and new partitions staged. Rows keep their transactions, under the negative IDs of a restore, and get
///    the next versions of the standby's own tablets.
/// 3. It stages the changed labels, in pages.
/// 4. One command commits all transactions, applies the DDL and the removals, and moves the cursor. The label pages
///    follow, before the next round or a promotion.
///
/// A failed round leaves nothing, except the rows of hidden tables, from which the next one continues.
@NullMarked
package io.cinder.coordinator.standby;

import org.jspecify.annotations.NullMarked;
