/// Typed expressions, their functions, and their evaluation over column batches.
@NullMarked
package io.cinder.sql.expression;

import org.jspecify.annotations.NullMarked;
