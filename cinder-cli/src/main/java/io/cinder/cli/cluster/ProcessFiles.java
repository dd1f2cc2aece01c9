package io.cinder.cli.cluster;

import java.nio.file.Path;

/// The files of one process of a local cluster, apart from its data directory.
record ProcessFiles(Path configFile, Path jvmOptionsFile, Path logFile, Path backupDirectory) {
    static ProcessFiles of(Path clusterDirectory, String processName) {
        return new ProcessFiles(
                clusterDirectory.resolve("conf", processName + ".properties"),
                clusterDirectory.resolve("conf", processName + ".jvm-options"),
                clusterDirectory.resolve("logs", processName + ".log"),
                clusterDirectory.resolve("backups", processName));
    }
}
