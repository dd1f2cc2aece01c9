package io.cinder.cli.cluster;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/// The files of one process of a local cluster, apart from its data directory.
record ProcessFiles(Path configFile, Path jvmOptionsFile, Path logFile, Path backupDirectory, Path temporaryDirectory) {
    Map<String, String> readSettings() throws IOException {
        var settings = new Properties();
        settings.load(Reader.of(Files.readString(configFile)));
        return Maps.fromProperties(settings);
    }

    static ProcessFiles of(Path clusterDirectory, String processName) {
        return new ProcessFiles(
                clusterDirectory.resolve("conf", processName + ".properties"),
                clusterDirectory.resolve("conf", processName + ".jvm-options"),
                clusterDirectory.resolve("logs", processName + ".log"),
                clusterDirectory.resolve("backups", processName),
                clusterDirectory.resolve("tmp", processName));
    }
}
