package io.cinder.format;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.scan.ByteSearch;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;

/// Recognizes, by its first bytes, input that is not UTF-8 text, so that the error can name the missing option.
record InputSignature(byte[] prefix, String advice) {
    private static final List<InputSignature> SIGNATURES = List.of(
            of("fffe0000", "UTF-32 text; set encoding to UTF-32"),
            of("0000feff", "UTF-32 text; set encoding to UTF-32"),
            of("fffe", "UTF-16 text; set encoding to UTF-16"),
            of("feff", "UTF-16 text; set encoding to UTF-16"),
            of("c3afc2bbc2bf", "encoded as UTF-8 twice, as its byte order mark shows; load the original file"),
            of("1f8b", "compressed; set compress_type to gzip"),
            of("28b52ffd", "compressed; set compress_type to zstd"),
            of("04224d18", "compressed; set compress_type to lz4"),
            of("425a6839314159265359", "compressed; set compress_type to bzip2"),
            of("5041523115", "a Parquet file; set format to parquet"),
            of("4f626a01", "an Avro file; set format to avro"),
            of("504b0304", "a ZIP archive or a spreadsheet; extract it, or export it as CSV"));

    static void checkText(byte[] buffer, int start, int end, InputOptions options) {
        for (InputSignature signature : SIGNATURES) {
            if (ByteSearch.startsWith(buffer, start, end, signature.prefix)) {
                throw createError(signature.advice);
            }
        }
        Charset encoding = WideText.findUndeclaredEncoding(buffer, start, end, options);
        if (encoding != null) {
            throw createError(
                    "probably %1$s; set encoding to %1$s, or to UTF-8 if its NUL bytes are data".formatted(encoding));
        }
    }

    private static CinderException createError(String advice) {
        return new CinderException(ErrorCode.MALFORMED_INPUT, "The input is not UTF-8 text at line 1: it is " + advice);
    }

    private static InputSignature of(String hexPrefix, String advice) {
        return new InputSignature(HexFormat.of().parseHex(hexPrefix), advice);
    }
}
