package io.cinder.bench.distributed;

import static io.cinder.tools.support.UsageException.checkUsage;

import io.cinder.tools.cluster.ConnectionOptions;
import io.cinder.tools.cluster.LocalProcess;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/// The options of one of several clients that measure a cluster together.
public final class ClientGroupOptions {
    @Option(
            names = "--coordinator-url",
            split = ",",
            paramLabel = "URL",
            description = "With --url: HTTP URLs of the coordinators, whose metrics then count too.")
    List<URI> coordinatorUrls = new ArrayList<>();

    @Option(names = "--client-count", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public int count = 1;

    @Option(names = "--client-index", paramLabel = "N", description = "From 0.")
    public int index;

    public void checkValues() {
        checkUsage(index >= 0 && index < count, "--client-index=%d is not below --client-count=%d", index, count);
    }

    public List<URI> listCoordinatorUrls(ConnectionOptions connection) throws IOException {
        return connection
                .openLocalCluster()
                .map(cluster -> cluster.getCoordinators().stream()
                        .map(LocalProcess::getHttpUrl)
                        .toList())
                .orElse(coordinatorUrls);
    }
}
