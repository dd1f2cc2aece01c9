/// Processes, a network and disks that run on one thread in virtual time, and replay identically from a seed.
@NullMarked
package io.cinder.testkit;

import org.jspecify.annotations.NullMarked;
