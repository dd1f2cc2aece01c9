/// `cinder compare`: loads the same files into Cinder, ClickHouse and DuckDB.
@NullMarked
package io.cinder.bench.compare;

import org.jspecify.annotations.NullMarked;
