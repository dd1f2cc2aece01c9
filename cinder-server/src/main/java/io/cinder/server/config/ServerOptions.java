package io.cinder.server.config;

import io.cinder.protocol.transport.Address;
import io.cinder.server.security.PasswordHash;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// The settings that coordinators and nodes share. A command declares a subclass as its `@Mixin`.
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
public abstract sealed class ServerOptions permits CoordinatorOptions, NodeOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "Permanent name of this process, unique in the cluster.")
    public String name;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "PATH",
            description = "Directory for the data of this process. Created if missing.")
    public Path dataDirectory;

    @Option(
            names = "--coordinators",
            required = true,
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "NAME=HOST:PORT",
            converter = {NameConverter.class, AddressConverter.class},
            description = "Name and internal address of each coordinator, separated by commas.")
    public Map<String, Address> coordinators;

    @Option(
            names = "--cluster-secret",
            required = true,
            paramLabel = "TEXT",
            description = "Secret of at least 16 characters that authenticates internal connections.")
    public String clusterSecret;

    @Option(
            names = "--root-password-hash",
            required = true,
            paramLabel = "HASH",
            converter = PasswordHashConverter.class,
            description = "Hash of the password of user root, from 'cinder credentials'.")
    public PasswordHash rootPasswordHash;

    @Option(names = "--host", paramLabel = "HOST", description = "Address to listen on.")
    public String host = "127.0.0.1";

    @Option(
            names = "--advertised-host",
            paramLabel = "HOST",
            description = "Address at which other processes reach this one. Default: the value of host.")
    private @Nullable String advertisedHost;

    @Option(names = "--http-port", paramLabel = "PORT", description = "Port for the HTTP API, health and metrics.")
    private int httpPort;

    @Option(names = "--internal-port", paramLabel = "PORT", description = "Port for other Cinder processes.")
    private int internalPort;

    @Mixin
    public TlsOptions tls = new TlsOptions();

    ServerOptions(int httpPort, int internalPort) {
        this.httpPort = httpPort;
        this.internalPort = internalPort;
    }

    @Option(
            names = ConfigFile.FLAG,
            paramLabel = "FILE",
            description = "Properties file whose keys are these flags without the leading dashes. Flags override it.")
    void loadConfigFile(Path path) {
        command.defaultValueProvider(new ConfigFile(path, command));
    }

    public int getHttpPort() {
        return httpPort;
    }

    public int getInternalPort() {
        return internalPort;
    }

    public Address getAdvertisedAddress() {
        return new Address(Objects.requireNonNullElse(advertisedHost, host), getInternalPort());
    }

    static final class NameConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return text.strip();
        }
    }

    static final class AddressConverter implements ITypeConverter<Address> {
        @Override
        public Address convert(String text) {
            return Address.parse(text.strip());
        }
    }

    static final class PasswordHashConverter implements ITypeConverter<PasswordHash> {
        @Override
        public PasswordHash convert(String text) {
            return PasswordHash.parse(text);
        }
    }
}
