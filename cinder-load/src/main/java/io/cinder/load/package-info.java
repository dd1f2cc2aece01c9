/// The node-wide services that every kind of load shares.
@NullMarked
package io.cinder.load;

import org.jspecify.annotations.NullMarked;
