/// The loader's side of a transaction: begin, prepare on a majority of replicas, and commit or abort.
@NullMarked
package io.cinder.load.transaction;

import org.jspecify.annotations.NullMarked;
