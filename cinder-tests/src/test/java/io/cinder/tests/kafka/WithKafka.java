package io.cinder.tests.kafka;

import io.cinder.cli.Main;
import java.util.stream.Stream;

/// Runs a `cinder` command with the `--kafka` option of a temporary broker, which is a test dependency only.
public final class WithKafka {
    private WithKafka() {}

    public static void main(String[] arguments) throws Exception {
        int exitCode;
        try (var broker = new KafkaBroker()) {
            exitCode = Main.createCommandLine()
                    .execute(Stream.concat(Stream.of(arguments), Stream.of("--kafka", broker.getAddress()))
                            .toArray(String[]::new));
        }
        System.exit(exitCode);
    }
}
