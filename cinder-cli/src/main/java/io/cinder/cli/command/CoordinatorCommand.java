package io.cinder.cli.command;

import io.cinder.server.CoordinatorServer;
import io.cinder.server.config.CoordinatorOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// `cinder coordinator`.
@Command(
        name = "coordinator",
        description = "Run a coordinator in the foreground. It replicates the catalog, transactions and labels.")
public final class CoordinatorCommand implements Callable<Integer> {
    @Mixin
    CoordinatorOptions options = new CoordinatorOptions();

    @Override
    public Integer call() throws IOException {
        CoordinatorServer.run(options);
        return 0;
    }
}
