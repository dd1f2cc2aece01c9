/// Executes physical plans a column batch at a time, on replicas and on the node that received the query alike.
@NullMarked
package io.cinder.query.operator;

import org.jspecify.annotations.NullMarked;
