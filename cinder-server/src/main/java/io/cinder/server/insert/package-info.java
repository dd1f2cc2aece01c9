/// `INSERT`, as a push of the statement's rows.
@NullMarked
package io.cinder.server.insert;

import org.jspecify.annotations.NullMarked;
