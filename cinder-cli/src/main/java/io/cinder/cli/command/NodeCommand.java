package io.cinder.cli.command;

import io.cinder.server.NodeServer;
import io.cinder.server.config.NodeOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// `cinder node`.
@Command(
        name = "node",
        description = "Run a node in the foreground. It accepts loads and queries, and stores replicas.")
public final class NodeCommand implements Callable<Integer> {
    @Mixin
    NodeOptions options = new NodeOptions();

    @Override
    public Integer call() throws IOException {
        NodeServer.run(options);
        return 0;
    }
}
