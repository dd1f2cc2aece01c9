package io.cinder.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.cli.support.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void refusesToLaunchFromACopiedDirectory(@TempDir Path copy) throws IOException {
        try (var original = TemporaryCluster.create(new ClusterOptions())) {
            Files.createDirectories(original.getCluster().getNodes().getFirst().getDataDirectory());
            Directories.copyTree(original.getCluster().getDirectory(), copy);

            assertThatThrownBy(LocalCluster.open(copy, ProcessLifetime.ATTACHED)::launchAll)
                    .hasMessageContaining("was moved or copied");
        }
    }
}
