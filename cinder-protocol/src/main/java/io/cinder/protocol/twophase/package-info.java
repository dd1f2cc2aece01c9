/// The coordinator requests of transactions that a client prepares and commits itself.
@NullMarked
package io.cinder.protocol.twophase;

import org.jspecify.annotations.NullMarked;
