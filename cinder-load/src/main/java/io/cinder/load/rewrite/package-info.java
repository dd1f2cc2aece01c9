/// A node's side of the rewrite by bucket: it loads the rows of a local replica into a bucket set.
@NullMarked
package io.cinder.load.rewrite;

import org.jspecify.annotations.NullMarked;
