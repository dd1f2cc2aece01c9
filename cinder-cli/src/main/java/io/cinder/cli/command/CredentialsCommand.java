package io.cinder.cli.command;

import io.cinder.tools.cluster.ClusterCredentials;
import io.cinder.tools.support.BaseCommand;
import picocli.CommandLine.Command;

/// `cinder credentials`.
@Command(name = "credentials", description = "Generate the root password and the secret settings of a new cluster.")
public final class CredentialsCommand extends BaseCommand {
    @Override
    public Integer call() {
        var credentials = ClusterCredentials.generateRandom();
        credentials.toSettings().forEach((key, value) -> getOutput().println(key + "=" + value));
        // Standard output can then be appended to a configuration file without storing the password.
        getErrorOutput().println("Password of user root: " + credentials.rootPassword());
        return 0;
    }
}
