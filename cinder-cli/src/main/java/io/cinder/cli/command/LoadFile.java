package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/// A file of `cinder load`, from which its label and its default options follow.
record LoadFile(Path path) {
    private static final Map<String, String> COMPRESSIONS_BY_EXTENSION =
            Map.of("gz", "gz", "bz2", "bz2", "zst", "zstd", "lz4", "lz4");

    /// 160 bits, so that no two files collide.
    private static final int LABEL_HASH_DIGITS = 40;

    private static final int LABEL_NAME_CHARACTERS = 60;

    /// Returns a label that depends only on the table, the file name and the content. A change to this derivation
    /// would make a rerun with a newer release load its files again.
    String deriveLabel(String table) throws IOException {
        String fileName = String.valueOf(path.getFileName());
        Hasher hasher = Hashing.sha256().newHasher().putString(table + "/" + fileName + "/", UTF_8);
        Files.copy(path, Funnels.asOutputStream(hasher));
        String readableName = fileName.replaceAll("[^-_.A-Za-z0-9]", "_");
        return readableName.substring(0, Math.min(readableName.length(), LABEL_NAME_CHARACTERS)) + "-"
                + hasher.hash().toString().substring(0, LABEL_HASH_DIGITS);
    }

    /// Returns the load options that the file's extensions imply.
    Map<String, String> inferOptions() {
        Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        String extension = getExtension(path);
        String compression = COMPRESSIONS_BY_EXTENSION.get(extension);
        if (compression != null) {
            options.put("compress_type", compression);
            extension = getExtension(Path.of(MoreFiles.getNameWithoutExtension(path)));
        }
        options.putAll(
                switch (extension) {
                    case "json", "jsonl", "ndjson" -> Map.of("format", "json");
                    case "parquet" -> Map.of("format", "parquet");
                    case "tsv" -> Map.of("column_separator", "\\t");
                    default -> Map.of();
                });
        return options;
    }

    private static String getExtension(Path file) {
        return MoreFiles.getFileExtension(file).toLowerCase(Locale.ROOT);
    }
}
