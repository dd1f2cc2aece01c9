package io.cinder.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// Third-party test files, which are kept outside the repository.
public final class TestData {
    private static final Path ROOT = Path.of("..", "..", "shared", "testdata");

    private TestData() {}

    /// Lists the files with a name suffix, or skips the test if `directory` is absent.
    public static List<Path> listFiles(String directory, String suffix) throws IOException {
        Path path = ROOT.resolve(directory).toAbsolutePath().normalize();
        assumeTrue(Files.isDirectory(path), "The test data directory " + path + " is absent");
        try (Stream<Path> files = Files.list(path)) {
            List<Path> matches = files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
            assertThat(matches).isNotEmpty();
            return matches;
        }
    }
}
