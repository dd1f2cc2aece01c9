/// `INSERT INTO FILES`: the rows of a query at one snapshot, as Parquet files that the replicas' nodes write.
@NullMarked
package io.cinder.server.export;

import org.jspecify.annotations.NullMarked;
