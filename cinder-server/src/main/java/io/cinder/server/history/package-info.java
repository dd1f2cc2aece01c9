/// What happened to past loads: their transactions and their rejected rows.
@NullMarked
package io.cinder.server.history;

import org.jspecify.annotations.NullMarked;
