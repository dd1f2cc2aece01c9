/// Labelled pushes: their options, and the rules that give each retry a true answer.
@NullMarked
package io.cinder.load.push;

import org.jspecify.annotations.NullMarked;
