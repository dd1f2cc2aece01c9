package io.cinder.server.routine;

import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.RoutineLoadJob;

/// A routine load whose table the user may load.
record VisibleJob(String databaseName, TableDescriptor table, ListRoutineLoads.JobStatus status) {
    RoutineLoadJob getJob() {
        return status.job();
    }
}
