/// The server side of the MySQL client/server protocol, with one virtual thread per connection.
@NullMarked
package io.cinder.server.mysql;

import org.jspecify.annotations.NullMarked;
