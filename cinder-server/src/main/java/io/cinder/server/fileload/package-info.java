/// The statements `LOAD LABEL`, `SHOW LOAD` and `CANCEL LOAD`.
@NullMarked
package io.cinder.server.fileload;

import org.jspecify.annotations.NullMarked;
