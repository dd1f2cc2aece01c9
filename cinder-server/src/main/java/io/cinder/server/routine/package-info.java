/// Runs the `ROUTINE LOAD` statements.
@NullMarked
package io.cinder.server.routine;

import org.jspecify.annotations.NullMarked;
