/// A cluster on this machine, with one operating system process per member.
@NullMarked
package io.cinder.tools.cluster;

import org.jspecify.annotations.NullMarked;
