/// Decides which loads of a node may work, and how much memory they may hold.
///
/// The oldest and the newest waiting pushes take turns, and a slow queue serves only the newest. A full node refuses
/// from its longest queue. While large pushes queue, they yield processors to small pushes and queries.
@NullMarked
package io.cinder.load.admission;

import org.jspecify.annotations.NullMarked;
