/// Sessions and statement execution, shared by SQL over HTTP and the MySQL protocol.
@NullMarked
package io.cinder.server.sql;

import org.jspecify.annotations.NullMarked;
