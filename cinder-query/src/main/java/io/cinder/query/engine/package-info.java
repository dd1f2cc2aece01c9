/// Plans queries, and runs the part of them that belongs on the receiving node.
@NullMarked
package io.cinder.query.engine;

import org.jspecify.annotations.NullMarked;
