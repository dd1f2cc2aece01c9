/// Decides which loads of a node may work, and how much memory they may hold.
@NullMarked
package io.cinder.load.admission;

import org.jspecify.annotations.NullMarked;
