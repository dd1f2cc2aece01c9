package io.cinder.cli.command;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.tools.cluster.ClusterCredentials;
import io.cinder.tools.support.BaseCommand;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `cinder credentials`.
@Command(name = "credentials", description = "Generate a root password and the secret settings of a cluster.")
public final class CredentialsCommand extends BaseCommand {
    private static final String SECRET_KEY = "cluster-secret";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Keep the cluster-secret of this configuration file, to change only the root password.")
    private @Nullable Path configFile;

    @Override
    public Integer call() throws IOException {
        var credentials = configFile == null
                ? ClusterCredentials.generateRandom()
                : ClusterCredentials.generateForSecret(readClusterSecret(configFile));
        var settings = new TreeMap<>(credentials.toSettings());
        if (configFile != null) {
            settings.remove(SECRET_KEY);
        }
        settings.forEach((key, value) -> getOutput().println(key + "=" + value));
        // Standard output can then be appended to a configuration file without storing the password.
        getErrorOutput().println("Password of user root: " + credentials.rootPassword());
        return 0;
    }

    private static String readClusterSecret(Path file) throws IOException {
        var properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        String clusterSecret = properties.getProperty(SECRET_KEY, "").strip();
        if (clusterSecret.isEmpty()) {
            throw new CinderException(ErrorCode.INVALID_ARGUMENT, "--config=%s has no cluster-secret".formatted(file));
        }
        return clusterSecret;
    }
}
