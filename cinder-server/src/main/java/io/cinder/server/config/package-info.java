/// The settings of the server processes. Each is both a command-line flag and a key of the configuration file.
@NullMarked
package io.cinder.server.config;

import org.jspecify.annotations.NullMarked;
