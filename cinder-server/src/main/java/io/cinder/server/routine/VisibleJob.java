package io.cinder.server.routine;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.RoutineLoadJob;

/// A routine load whose table the user may load.
///
/// @param showsValues whether the user may see the contents of invalid records
record VisibleJob(String databaseName, TableDescriptor table, ListRoutineLoads.JobStatus status, boolean showsValues) {
    RoutineLoadJob getJob() {
        return status.job();
    }
}
