package io.cinder.bench.compare;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import picocli.CommandLine.Option;

/// Where the libraries of ClickHouse and DuckDB are installed.
final class PeerOptions {
    @Option(names = "--package-dir", paramLabel = "PATH", description = "Where npm installs the peers.")
    Path packageDirectory = Path.of(System.getProperty("user.home"), ".cache", "cinder", "peers");

    @Option(names = "--offline", description = "Use the packages that an earlier run installed.")
    boolean offline;

    void installPackages() throws IOException, InterruptedException {
        if (!offline) {
            PeerShell.installPackages(packageDirectory);
        }
    }

    BatchFiles generateFiles(Workload workload) throws IOException {
        try (var converter =
                new DuckDbEngine(packageDirectory, Runtime.getRuntime().availableProcessors())) {
            return new BatchFiles(workload, new Random().nextLong(), converter);
        }
    }
}
