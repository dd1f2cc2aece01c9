/// A cluster on this machine, with one operating system process per member.
@NullMarked
package io.cinder.cli.cluster;

import org.jspecify.annotations.NullMarked;
