package io.cinder.load.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.file.FileLoadPlan.DataDescription;
import io.cinder.protocol.metadata.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileLoadPlanTest {
    private static final TableDefinition TABLE = new TableDefinition(
            "items",
            new TableSchema(1, List.of(new Column(0, "id", DataType.INT, false)), List.of(0), List.of(0), 1, null),
            1,
            Map.of());

    @TempDir
    Path directory;

    @BeforeEach
    void createFiles() throws IOException {
        for (String name : List.of(
                "f1",
                "f2",
                "f3",
                "f5",
                "m09",
                "m10",
                "x{1}",
                "out/a.csv",
                "out/b.csv._COPYING_",
                "out/_c.csv",
                "out/_day=1/d.csv",
                "out/_day=1/_temporary/d.csv",
                "out/__magic_job-1/a.csv",
                "out/_impala_insert_staging/_c.csv",
                "out/_tmp.day=1/a.csv")) {
            Files.createDirectories(directory.resolve(name).getParent());
            Files.writeString(directory.resolve(name), "1\n");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            f{1..3,5}        | f1 f2 f3 f5
            f{3..2,2}        | f2 f3
            m{09..10}        | m09 m10
            f[^1]            | f2 f3 f5
            f[!1]            | f2 f3 f5
            x\\{1}           | x{1}
            x[{]1}           | x{1}
            out/*            | out/a.csv
            out/**           | out/_day=1/d.csv out/a.csv
            out/**/*.csv     | out/_day=1/d.csv out/a.csv
            out/_day=*/**    | out/_day=1/d.csv
            out/**/_*.csv    | out/_c.csv
            out/*._COPYING_  | out/b.csv._COPYING_
            o*/_*/**/*.csv   | out/__magic_job-1/a.csv out/_day=1/d.csv out/_tmp.day=1/a.csv
            """)
    void selectsFilesByPattern(String pattern, String expectedNames) {
        assertThat(String.join(" ", listNames(describeFiles(pattern, Map.of()))))
                .isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            f{1,7}                   | /f7'
            f{1..5}                  | /f4'
            f{a..c,1}                | /fa..c'
            f{1,{2,3}}               | nested
            f{1,2                    | closing brace
            f[1                      | Invalid path pattern
            f{1..999999999999999999} | maxAlternativeCount
            f{1..100}{1..100}        | maxAlternativeCount
            """)
    void refusesPatternThatCannotBeLoadedWhole(String pattern, String expectedMessage) {
        assertThatThrownBy(() -> listNames(describeFiles(pattern, Map.of()))).hasMessageContaining(expectedMessage);
    }

    @Test
    void loadsFileOnceIfExpressionsDifferOnlyInSpacingAndCase() {
        assertThat(listNames(
                        describeFiles("f1", Map.of("columns", "x, id=x+1", "where", "id>0 and 'a'='a'")),
                        describeFiles("f1", Map.of("columns", "x, id = `X` + 1", "where", "ID > 0 AND 'a' = \"a\""))))
                .containsExactly("f1");
        assertThat(listNames(
                        describeFiles("f1", Map.of("where", "'a' = 'a'")),
                        describeFiles("f1", Map.of("where", "'a' = 'A'"))))
                .containsExactly("f1", "f1");
    }

    @Test
    void loadsFileOfTwoDescriptionsOnceUnlessTheirOptionsDiffer() {
        assertThat(listNames(describeFiles("f[12]", Map.of()), describeFiles("f[23]", Map.of("format", "CSV"))))
                .containsExactly("f1", "f2", "f3");
        assertThat(listNames(
                        describeFiles("f1", Map.of("where", "id < 0")), describeFiles("f1", Map.of("where", "id > 0"))))
                .containsExactly("f1", "f1");
    }

    @Test
    void refusesOneFileUnderTwoPaths() throws IOException {
        Files.createSymbolicLink(directory.resolve("symbolic1"), directory.resolve("f1"));
        Files.createLink(directory.resolve("hard2"), directory.resolve("f2"));

        assertThatThrownBy(() -> listNames(describeFiles("*1", Map.of())))
                .hasMessageContainingAll("twice", "/f1", "/symbolic1");
        assertThatThrownBy(() -> listNames(describeFiles("f2", Map.of()), describeFiles("hard2", Map.of())))
                .hasMessageContainingAll("twice", "/f2", "/hard2");
    }

    @ParameterizedTest
    @CsvSource({"file:///city=Z%FCrich/a.csv", "file:///city=none/city=50%/a.csv"})
    void refusesPathValueWithInvalidEncoding(String uri) {
        assertThatThrownBy(() -> FileOptions.createEncoder(
                        Map.of(FileOptions.COLUMNS_FROM_PATH, "city"), List.of(TABLE), uri, Instant.EPOCH))
                .hasMessageContaining("percent-encoded UTF-8");
    }

    @ParameterizedTest
    @CsvSource({
        "_delta_log/00.json, a.parquet, Delta Lake",
        "_delta_log/00.json, day=1/city=x/a.parquet, Delta Lake",
        "_delta_log/00.json, xYz/a.parquet, Delta Lake",
        "env=prod/_delta_log/00.json, env=prod/day=1/a.parquet, Delta Lake",
        "env=prod/.hoodie/hoodie.properties, env=prod/a.parquet, Hudi",
        "metadata/v1.metadata.json, data/day=1/a.parquet, Iceberg",
        "metadata/v1.metadata.json, day=1/a.parquet, Iceberg",
        "env=prod/metadata/v1.metadata.json, env=prod/a.parquet, Iceberg",
        ".hoodie/hoodie.properties, 2027/01/a.parquet, Hudi"
    })
    void refusesWildcardOverFilesOfTableFormat(String marker, String dataFile, String formatName) throws IOException {
        for (String name : List.of("env=dev/a.parquet", "env=dev/day=1/a.parquet", dataFile, marker)) {
            Path path = directory.resolve("lake").resolve(name);
            Files.createDirectories(path.getParent());
            Files.writeString(path, "");
        }

        assertThatThrownBy(() -> listNames(describeFiles("lake/**.parquet", Map.of())))
                .hasMessageContaining(formatName);
        assertThat(listNames(describeFiles("lake/" + dataFile, Map.of()))).hasSize(1);
    }

    @Test
    void takesExtensionAfterParquetForCodecOfItsPages() {
        assertThat(FileOptions.inferOptions("sales.parquet.gz")).containsOnlyKeys("format");
        assertThat(FileOptions.resolveOptions("sales.gz", Map.of("format", "parquet")))
                .containsOnlyKeys("format");
        assertThat(FileOptions.resolveOptions("sales.gz", Map.of())).containsOnlyKeys("compress_type");
    }

    private DataDescription describeFiles(String pattern, Map<String, String> options) {
        return new DataDescription(List.of("file://" + directory + "/" + pattern), options);
    }

    private List<String> listNames(DataDescription... descriptions) {
        return FileLoadPlan.create(new LocalFileSource(directory), List.of(descriptions), TABLE, "append")
                .files()
                .stream()
                .map(file -> file.source().uri().replace("file://" + directory + "/", ""))
                .toList();
    }
}
