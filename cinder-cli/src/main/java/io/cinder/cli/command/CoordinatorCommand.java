package io.cinder.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.cli.support.BaseCommand;
import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.server.CoordinatorServer;
import io.cinder.server.config.CoordinatorOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `cinder coordinator`.
@Command(
        name = "coordinator",
        description = "Run a coordinator in the foreground. It replicates the catalog, transactions and labels.")
public final class CoordinatorCommand extends BaseCommand {
    enum Action {
        RUN,
        RECOVER
    }

    @Mixin
    CoordinatorOptions options = new CoordinatorOptions();

    // Not a subcommand, because picocli would demand the required settings before its name too.
    @Parameters(
            arity = "0..1",
            paramLabel = "run|recover",
            description = {
                "'recover' starts a new cluster epoch from this data directory, after a majority of the coordinators' "
                        + "disks is lost. Stop all coordinators, run it on the one with the newest data, empty the "
                        + "others' data directories, and start all."
            })
    Action action = Action.RUN;

    @Option(
            names = "--accept-data-loss",
            description = "Confirms that 'recover' discards every load that this coordinator has no record of.")
    boolean acceptDataLoss;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                acceptDataLoss == (action == Action.RECOVER),
                "'recover' can discard acknowledged loads; it and --accept-data-loss must be given together");
        switch (action) {
            case RUN -> CoordinatorServer.run(options);
            case RECOVER -> printRecovery(CoordinatorServer.recoverGroup(options));
        }
        return 0;
    }

    private void printRecovery(GroupRecovery.Result result) {
        getOutput()
                .printf(
                        "Started epoch %d after log index %d. Empty the other coordinators' data directories, start all "
                                + "coordinators, and restart the nodes.%n",
                        result.cluster().epoch(), result.lastLogIndex());
    }
}
