package io.cinder.load.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SourceScope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileSourceTest {
    private Path importDirectory;

    @BeforeEach
    void createFiles(@TempDir Path directory) throws IOException {
        importDirectory = directory.resolve("import");
        for (String name : List.of(
                "import/day/a.csv",
                "import/day/b.json",
                "import/day/.a.csv.crc",
                "import/day/_SUCCESS",
                "import/day/_temporary/0/a.csv",
                "import/day/.snapshot/a.csv",
                "import/day/late/c.csv",
                "import-other/d.csv")) {
            Files.createDirectories(directory.resolve(name).getParent());
            Files.writeString(directory.resolve(name), "1\n");
        }
        Files.createSymbolicLink(importDirectory.resolve("outside.csv"), directory.resolve("import-other/d.csv"));
        Files.createSymbolicLink(importDirectory.resolve("outside"), directory.resolve("import-other"));
        Files.createSymbolicLink(importDirectory.resolve("latest"), importDirectory.resolve("day"));
    }

    @Test
    void matchesWildcardsAndSkipsHiddenNames() throws IOException {
        assertThat(listNames("day/*")).containsExactlyInAnyOrder("day/a.csv", "day/b.json");
        assertThat(listNames("day/**.csv")).containsExactlyInAnyOrder("day/a.csv", "day/late/c.csv");
        assertThat(listNames("latest/[az].cs?")).containsExactly("latest/a.csv");
        assertThat(listNames("missing/*")).isEmpty();
        assertThat(listNames("day/.snapshot/*")).containsExactly("day/.snapshot/a.csv");
    }

    /// A cycle cannot be listed, like a directory without permissions, but also by root.
    @Test
    void ignoresUnlistableDirectoryOnlyIfItCannotHoldAMatch() throws IOException {
        Files.createSymbolicLink(importDirectory.resolve("cycle"), importDirectory);

        assertThat(listNames("d*/*.csv")).containsExactly("day/a.csv");
        assertThat(listNames("d*/**/c.csv")).containsExactly("day/late/c.csv");
        for (String pattern : List.of("[cd]*/*.csv", "c*/**.csv", "**/c.csv")) {
            assertThatThrownBy(() -> listNames(pattern)).isInstanceOf(FileSystemLoopException.class);
        }
    }

    @Test
    void restrictedSourceReadsNoLinkThatReplacesAListedFile() throws IOException {
        FileSource source = new LocalFileSource(importDirectory).restrictToScope(new SourceScope("day", "late"));
        Path listed = importDirectory.resolve("day/late/c.csv");
        Path foreign = importDirectory.resolve("day/a.csv");
        Files.setLastModifiedTime(foreign, Files.getLastModifiedTime(listed));
        SourceFile file = source.listFiles("file://" + listed, 1).getFirst();
        var contents = ByteBuffer.allocate(2);
        source.readRange(file, 0, contents);
        assertThat(contents.array()).asString().isEqualTo("1\n");

        Files.delete(listed);
        Files.createSymbolicLink(listed, foreign);

        assertThatThrownBy(() -> source.readRange(file, 0, contents.clear())).hasMessageContaining("Access denied");
    }

    @ParameterizedTest
    @ValueSource(strings = {"outside.csv", "latest/a.csv"})
    void opensNoLinkThatAppearsAfterThePathWasResolved(String name) {
        var opener = new LinkFreeOpener(importDirectory, Path.of(name));

        assertThatThrownBy(() -> opener.openChannel(Set.of()).close()).isInstanceOf(IOException.class);
    }

    @Test
    void restrictedSourceListsItsSubdirectory() throws IOException {
        FileSource source = new LocalFileSource(importDirectory).restrictToSubdirectory(Path.of("day/late"));

        assertThat(source.listFiles("file://" + importDirectory + "/day/late/*", 100))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"day/a.csv", "day/missing.csv", "day/late/../a.csv", "day/late*/*", "day/late/*/*.json", "**"})
    void restrictedSourceRevealsNoOtherFile(String pattern) throws IOException {
        Files.createSymbolicLink(importDirectory.resolve("day/late/parent"), importDirectory.resolve("day"));
        FileSource source = new LocalFileSource(importDirectory).restrictToSubdirectory(Path.of("day/late"));

        assertThatThrownBy(() -> source.listFiles("file://" + importDirectory + "/" + pattern, 100))
                .hasMessageContaining("Access denied")
                .hasMessageNotContaining("b.json");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"parent/missing/*", "parent/missing.csv", "dangling", "dangling/*", "p*/missing/*", "d*/*", "d*"
            })
    void restrictedSourceDeniesMissingOutsidePathLikeExistingOne(String pattern) throws IOException {
        Files.createSymbolicLink(importDirectory.resolve("day/late/parent"), importDirectory.resolve("day"));
        Files.createSymbolicLink(importDirectory.resolve("day/late/dangling"), importDirectory.resolve("missing"));
        FileSource source = new LocalFileSource(importDirectory).restrictToSubdirectory(Path.of("day/late"));

        assertThatThrownBy(() -> source.listFiles("file://" + importDirectory + "/day/late/" + pattern, 100))
                .hasMessageContaining("Access denied");
        assertThat(source.listFiles("file://" + importDirectory + "/day/late/*.csv", 100))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "../import-other/d.csv",
                "day/../../*/*.csv",
                "../missing/*",
                "outside.csv",
                "*.csv",
                "outside/*",
                "*/d.csv"
            })
    void refusesPathThatLeavesImportDirectory(String pattern) {
        assertThatThrownBy(() -> listNames(pattern))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining("import directory");
    }

    @Test
    void matchesDirectoryNameWithLineTerminator() throws IOException {
        Files.writeString(
                Files.createDirectory(importDirectory.resolve("day/late/08\r")).resolve("e.csv"), "1\n");

        assertThat(listNames("day/late/**/*.csv")).containsExactlyInAnyOrder("day/late/c.csv", "day/late/08\r/e.csv");
    }

    @Test
    void refusesParentOfSymbolicLink() throws IOException {
        Files.createSymbolicLink(importDirectory.resolve("day/late/link"), importDirectory.resolve("day"));

        assertThat(listNames("latest/late/../a.csv")).containsExactly("latest/a.csv");
        assertThatThrownBy(() -> listNames("day/late/link/../c.csv")).hasMessageContaining("symbolic link");
    }

    @Test
    void detectsReplacementWithTheSameSizeAndModificationTime() throws IOException {
        Path path = importDirectory.resolve("day/a.csv");
        var source = new LocalFileSource(importDirectory);
        SourceFile file =
                source.limitChangeTime(source.listFiles("file://" + path, 1).getFirst());
        source.readRange(file, 0, ByteBuffer.allocate(2));

        FileTime modificationTime = Files.getLastModifiedTime(path);
        // The clock of a file system advances in ticks.
        do {
            Files.writeString(path, "2\n");
        } while (Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS) <= file.maxChangeTimeNanos());
        Files.setLastModifiedTime(path, modificationTime);

        assertThatThrownBy(() -> source.readRange(file, 0, ByteBuffer.allocate(2)))
                .isInstanceOf(FileChangedException.class);
    }

    private List<String> listNames(String pattern) throws IOException {
        String prefix = "file://" + importDirectory + "/";
        return new LocalFileSource(importDirectory)
                .listFiles(prefix + pattern, 100).stream()
                        .map(file -> file.uri().substring(prefix.length()))
                        .toList();
    }
}
