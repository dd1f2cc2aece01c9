/// Chooses the tablets and replicas of a scan, and collects each tablet's rows exactly once.
@NullMarked
package io.cinder.query.routing;

import org.jspecify.annotations.NullMarked;
