/// What the services of one node share.
@NullMarked
package io.cinder.protocol.node;

import org.jspecify.annotations.NullMarked;
