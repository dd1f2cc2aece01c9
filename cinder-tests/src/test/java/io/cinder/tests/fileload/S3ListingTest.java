package io.cinder.tests.fileload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.load.file.FileSource;
import io.cinder.tests.harness.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ListingTest {
    @Test
    void listsEncodedKeysOnceAcrossPages(@TempDir Path directory) throws Exception {
        Files.createDirectories(directory.resolve("exports/day=1"));
        List<String> expectedUris = new ArrayList<>();
        for (int index = 0; index < 1_010; index++) {
            String name = "exports/day=1/a +%41-" + index + ".csv";
            Files.writeString(directory.resolve(name), "1");
            expectedUris.add("s3://" + name);
        }

        try (var server = S3Server.start(directory);
                FileSource source =
                        FileSource.createFactory(null).openSource(server.createProperties(S3Server.SECRET_KEY))) {
            assertThat(source.listFiles("s3://exports/day=1/*.csv", 5_000))
                    .map(file -> file.uri())
                    .containsExactlyInAnyOrderElementsOf(expectedUris);
        }
    }
}
