package io.cinder.tools.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.core.runtime.system.DurableFiles;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/// The files of one process of a local cluster, apart from its data directory.
record ProcessFiles(Path configFile, Path jvmOptionsFile, Path logFile, Path backupDirectory, Path temporaryDirectory) {
    Map<String, String> readSettings() throws IOException {
        var settings = new Properties();
        settings.load(Reader.of(Files.readString(configFile)));
        return Maps.fromProperties(settings);
    }

    /// Other users get no access, because settings hold secrets, and logs and temporary files can hold rows.
    void createDirectories() throws IOException {
        for (Path path : List.of(configFile, logFile, temporaryDirectory)) {
            DurableFiles.createPrivateDirectory(requireNonNull(path.getParent()));
        }
        Files.createDirectories(temporaryDirectory);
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
