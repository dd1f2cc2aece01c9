/// Assembles the services of a coordinator process and of a node process.
@NullMarked
package io.cinder.server;

import org.jspecify.annotations.NullMarked;
