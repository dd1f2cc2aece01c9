package io.cinder.format;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_32;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.UnmappableCharacterException;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ReaderInputStream;

/// Converts text from its declared encoding to UTF-8. Many encodings decode any bytes, so the first ones are checked
/// for a contradiction.
final class Transcoder {
    private static final String MARK = "\uFEFF";
    /// Has no control character or invalid sequence, except for a last character that the sample truncates.
    private static final Pattern PLAIN_TEXT = Pattern.compile("[\\s[^\\p{Cntrl}\uFFFD]]*+\uFFFD?");

    private Transcoder() {}

    static InputStream openStream(InputStream source, InputOptions options) throws IOException {
        var input = new PushbackInputStream(source, WideText.SAMPLE_BYTES);
        byte[] sample = input.readNBytes(WideText.SAMPLE_BYTES);
        input.unread(sample);
        if (sample.length > 0 && !checkMark(sample, options.encoding())) {
            checkUnmarkedText(sample, options);
        }
        return ReaderInputStream.builder()
                .setReader(openReader(input, options.encoding()))
                .setCharsetEncoder(UTF_8.newEncoder())
                .get();
    }

    /// The JDK's decoders of ISO-2022-KR and ISCII replace some invalid input instead of reporting it.
    private static Reader openReader(InputStream input, Charset encoding) {
        boolean hasReplacementCharacter =
                encoding.canEncode() && encoding.newEncoder().canEncode('\uFFFD');
        return new FilterReader(new InputStreamReader(input, encoding.newDecoder())) {
            @Override
            public int read(char[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                for (int index = 0; index < count && !hasReplacementCharacter; index++) {
                    if (buffer[offset + index] == '\uFFFD') {
                        throw new UnmappableCharacterException(1);
                    }
                }
                return count;
            }
        };
    }

    /// Returns whether `sample` has a byte order mark, and fails if `encoding` would read that as text.
    private static boolean checkMark(byte[] sample, Charset encoding) {
        for (Charset candidate : Iterables.concat(WideText.ENCODINGS, List.of(UTF_8))) {
            byte[] mark = MARK.getBytes(candidate);
            if (Bytes.indexOf(sample, mark) == 0) {
                if (!MARK.startsWith(new String(mark, encoding))) {
                    throw createError(encoding, "has the byte order mark of " + candidate, candidate.name());
                }
                return true;
            }
        }
        return false;
    }

    private static void checkUnmarkedText(byte[] sample, InputOptions options) {
        Charset encoding = options.encoding();
        boolean needsMark = encoding.equals(UTF_16) || encoding.equals(UTF_32);
        Charset detected = WideText.findEncoding(sample, options.csvSyntax());
        String utf8Text = new String(sample, UTF_8);
        if (detected != null) {
            if (!new String("\n".getBytes(detected), encoding).equals("\n")) {
                throw createError(encoding, "seems to be " + detected + " without a byte order mark", detected.name());
            }
        } else if ((needsMark || WideText.ENCODINGS.contains(encoding))
                && utf8Text.contains("\n")
                && PLAIN_TEXT.matcher(utf8Text).matches()) {
            throw createError(encoding, "seems to be UTF-8", UTF_8.name());
        } else if (needsMark) {
            throw createError(encoding, "has no byte order mark", encoding + "LE or " + encoding + "BE");
        }
    }

    private static CinderException createError(Charset encoding, String finding, String suggestedEncoding) {
        return new CinderException(
                ErrorCode.MALFORMED_INPUT,
                "The input cannot be read with encoding=%s: it %s; set encoding to %s"
                        .formatted(encoding, finding, suggestedEncoding));
    }
}
