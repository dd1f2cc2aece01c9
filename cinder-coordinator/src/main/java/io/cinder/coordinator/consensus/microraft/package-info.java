/// The only package that uses MicroRaft's internal classes, which any release of the library may change.
///
/// `MicroRaftAssumptionsTest` has a test for each behavior that Cinder relies on or compensates for.
@NullMarked
package io.cinder.coordinator.consensus.microraft;

import org.jspecify.annotations.NullMarked;
