package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.AlterRoutineLoad;
import io.cinder.protocol.routine.ListRoutineLoads;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadJob.State;
import io.cinder.protocol.routine.SetRoutineLoadState;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.ChangeGrants;
import io.cinder.protocol.user.CreateUser;
import io.cinder.protocol.user.DropUser;
import io.cinder.protocol.user.Grant;
import io.cinder.protocol.user.Privilege;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Jobs outlast the statements that start them, so the coordinator checks their owners' grants.
class JobPrivilegeTest {
    private static final String OWNER = "etl";

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);

    @BeforeEach
    void startJobs() {
        cluster.call(new CreateUser(cluster.createRequestId(), OWNER, "hash", false));
        changeGrant(Privilege.ADMIN, /* granted= */ true);
        changeGrant(Privilege.LOAD, /* granted= */ true);
        cluster.call(cluster.createRoutineLoad(table, OWNER));
        cluster.call(createFileLoad("append", null));
        cluster.call(createFileLoad("overwrite", new FileLoadSpec.Overwrite(List.of(0L), 0)));
    }

    @Test
    void endsEachJobWithTheGrantThatItNeeds() {
        changeGrant(Privilege.ADMIN, /* granted= */ false);
        assertThat(readRoutineLoad().state()).isEqualTo(State.RUNNING);
        assertThat(readFileLoadStatuses().getFirst()).isInstanceOf(TransactionRecord.Running.class);
        assertThat(readFileLoadStatuses().getLast()).asString().contains("Aborted", "needs the ADMIN privilege");

        changeGrant(Privilege.LOAD, /* granted= */ false);
        assertThat(readRoutineLoad().state()).isEqualTo(State.PAUSED);
        assertThat(readRoutineLoad().reason()).contains("'etl'", "needs the LOAD privilege");
        assertThat(readFileLoadStatuses()).hasOnlyElementsOfType(TransactionRecord.Aborted.class);
    }

    @Test
    void resumesJobOfDroppedUserOnlyAfterAnotherUserAltersIt() {
        cluster.call(new DropUser(cluster.createRequestId(), OWNER, false));
        assertThat(readFileLoadStatuses()).hasOnlyElementsOfType(TransactionRecord.Aborted.class);
        cluster.assertRefused(createStateChange(State.RUNNING), ErrorCode.ACCESS_DENIED);

        cluster.call(new AlterRoutineLoad(
                cluster.createRequestId(),
                readRoutineLoad().epoch(),
                "root",
                readRoutineLoad().spec(),
                null));
        cluster.call(createStateChange(State.RUNNING));
        assertThat(readRoutineLoad().userName()).isEqualTo("root");
    }

    @Test
    void refusesJobsThatWereAuthorizedBeforeTheirUserWasDropped() {
        cluster.call(createStateChange(State.STOPPED));
        cluster.call(new DropUser(cluster.createRequestId(), OWNER, false));

        cluster.assertRefused(cluster.createRoutineLoad(table, OWNER), ErrorCode.ACCESS_DENIED);
        cluster.assertRefused(createFileLoad("late", null), ErrorCode.ACCESS_DENIED);
    }

    private void changeGrant(Privilege privilege, boolean granted) {
        cluster.call(new ChangeGrants(
                cluster.createRequestId(), OWNER, granted, List.of(new Grant(privilege, Grant.ALL, Grant.ALL))));
    }

    private SetRoutineLoadState createStateChange(State state) {
        return new SetRoutineLoadState(
                cluster.createRequestId(), readRoutineLoad().getId(), state, "root");
    }

    private SubmitFileLoad createFileLoad(String label, FileLoadSpec.Overwrite overwrite) {
        var begin = new BeginTransaction(
                cluster.nodes.getFirst().incarnation,
                label.hashCode(),
                table.id(),
                new Label(label),
                OWNER,
                Duration.ofHours(1),
                LoadSource.FILE_LOAD);
        return new SubmitFileLoad(
                cluster.createRequestId(),
                begin,
                new FileLoadSpec(List.of(Map.of()), Map.of(), 0, 100, overwrite),
                List.of(new InputFile(new SourceFile("sales.csv", 10, "1"), 0, true)),
                Fingerprint.NONE);
    }

    private RoutineLoadJob readRoutineLoad() {
        return cluster.call(new ListRoutineLoads(table.databaseId()))
                .jobs()
                .getFirst()
                .job();
    }

    private List<TransactionRecord.Status> readFileLoadStatuses() {
        return cluster.call(new ListFileLoads(table.databaseId())).jobs().stream()
                .map(job -> job.transaction().status())
                .toList();
    }
}
