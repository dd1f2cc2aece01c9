package io.cinder.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

/// Validates arguments and terminal input, which the JVM decodes with the character set of the locale.
public final class LocaleText {
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private LocaleText() {}

    /// Throws if the JVM may have replaced bytes of `text`. The message omits `text`, which can hold a password.
    public static void checkDecoded(String text) {
        checkArgument(
                text.indexOf(REPLACEMENT_CHARACTER) < 0,
                "The input contains U+FFFD, which replaces bytes that are invalid in the locale's charset=%s; set LC_ALL to an installed locale with the encoding of the input, or pipe SQL to standard input in UTF-8",
                System.getProperty("native.encoding"));
    }
}
