package io.cinder.tools.cluster;

import io.cinder.core.runtime.system.DurableFiles;
import io.cinder.tools.support.JsonText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The contents of `cluster.json`, through which other programs find a local cluster.
record ClusterFile(String user, String password, List<Entry> processes) {
    static final String NAME = "cluster.json";

    /// @param pid of the latest start, and absent before the first
    record Entry(
            String name,
            ProcessRole role,
            @Nullable Long pid,
            int httpPort,
            @Nullable Integer mysqlPort,
            String dataDirectory) {
        /// Returns the number in the name, which counts from 1 within the role.
        int parseNumber() {
            return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
        }

        Entry withPid(long newPid) {
            return new Entry(name, role, newPid, httpPort, mysqlPort, dataDirectory);
        }
    }

    static ClusterFile readFrom(Path directory) throws IOException {
        return JsonText.parseValue(Files.readString(directory.resolve(NAME)), ClusterFile.class);
    }

    void writeTo(Path directory) throws IOException {
        DurableFiles.writePrivateFile(directory.resolve(NAME), JsonText.formatIndented(this) + "\n");
    }
}
