/// Deliberately broken builds, made by patching bytecode, which prove that the checkers detect violations.
@NullMarked
package io.cinder.simulation.defect;

import org.jspecify.annotations.NullMarked;
