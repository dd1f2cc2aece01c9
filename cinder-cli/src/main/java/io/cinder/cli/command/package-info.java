/// The commands that run, manage and use a cluster.
@NullMarked
package io.cinder.cli.command;

import org.jspecify.annotations.NullMarked;
