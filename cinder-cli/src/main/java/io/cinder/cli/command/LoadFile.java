package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/// A file of `cinder load`, from which its label follows.
record LoadFile(Path path) {
    /// 160 bits, so that no two files collide.
    private static final int LABEL_HASH_DIGITS = 40;

    private static final int LABEL_NAME_CHARACTERS = 60;

    /// Returns a label that depends only on the table, the file name and the content. A change to this derivation
    /// would make a rerun with a newer release load its files again.
    String deriveLabel(String table) throws IOException {
        String fileName = String.valueOf(path.getFileName());
        Hasher hasher =
                Hashing.sha256().newHasher().putString(table.toLowerCase(Locale.ROOT) + "/" + fileName + "/", UTF_8);
        Files.copy(path, Funnels.asOutputStream(hasher));
        String readableName = fileName.replaceAll("[^-_.A-Za-z0-9]", "_");
        return readableName.substring(0, Math.min(readableName.length(), LABEL_NAME_CHARACTERS)) + "-"
                + hasher.hash().toString().substring(0, LABEL_HASH_DIGITS);
    }
}
