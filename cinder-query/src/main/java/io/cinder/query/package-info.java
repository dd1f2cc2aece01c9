/// The interface through which front ends run queries.
@NullMarked
package io.cinder.query;

import org.jspecify.annotations.NullMarked;
