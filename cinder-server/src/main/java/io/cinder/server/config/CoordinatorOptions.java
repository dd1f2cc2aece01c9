package io.cinder.server.config;

import picocli.CommandLine.Option;

/// The settings of `cinder coordinator`.
public final class CoordinatorOptions extends ServerOptions {
    @Option(names = "--http-port", paramLabel = "PORT", description = "Port for health and metrics.")
    int httpPort = 8030;

    @Option(names = "--internal-port", paramLabel = "PORT", description = "Port for other Cinder processes.")
    int internalPort = 9010;

    @Override
    public int getHttpPort() {
        return httpPort;
    }

    @Override
    public int getInternalPort() {
        return internalPort;
    }
}
