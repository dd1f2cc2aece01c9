/// The tasks of routine loads on a node. This is protocol code: it reaches the log only through [EventLog].
@NullMarked
package io.cinder.load.routine;

import org.jspecify.annotations.NullMarked;
