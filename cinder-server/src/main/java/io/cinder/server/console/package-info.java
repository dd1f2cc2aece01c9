/// The web console: static files, and the one endpoint that only the console needs.
@NullMarked
package io.cinder.server.console;

import org.jspecify.annotations.NullMarked;
