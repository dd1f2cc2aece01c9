package io.cinder.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadFileTest {
    /// The expected hash is the start of `printf 'sales/day 1.csv/1,a\n' | sha256sum`.
    @Test
    void labelDerivationIsStableAcrossReleases(@TempDir Path directory) throws IOException {
        var file = new LoadFile(Files.writeString(directory.resolve("day 1.csv"), "1,a\n"));
        assertThat(file.deriveLabel("sales")).isEqualTo("day_1.csv-1026ffcd177d047451bf0de34389c30789958664");
    }

    @Test
    void labelIgnoresTheLetterCaseOfTheTable(@TempDir Path directory) throws IOException {
        var file = new LoadFile(Files.writeString(directory.resolve("a.csv"), "1\n"));
        assertThat(file.deriveLabel("Sales")).isEqualTo(file.deriveLabel("sales"));
    }
}
