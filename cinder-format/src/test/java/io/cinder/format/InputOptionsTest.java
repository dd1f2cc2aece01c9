package io.cinder.format;

import static io.cinder.format.ParsedInput.parseOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputOptionsTest {
    @Test
    void keepsTheCanonicalFormsThatStoredFingerprintsDependOn() {
        assertThat(parseOptions(InputDialect.NATIVE).getCanonicalForm()).isEqualTo("CSV");
        assertThat(parseOptions(
                                InputDialect.STREAM_LOAD,
                                "format=CSV_WITH_NAMES",
                                "columns=`A`, b = f(a, ',')",
                                "enclose='")
                        .getCanonicalForm())
                .isEqualTo(
                        "CSV;column_separator=2:09;enclose=1:';header_lines=1:1;field=1:a;assignment=13:b = f(a, ',')");
        assertThat(parseOptions(
                                InputDialect.STREAM_LOAD,
                                "format=json",
                                "jsonpaths=[\"$.a[0]\"]",
                                "timezone=+08:00",
                                "date_order=dmy")
                        .getCanonicalForm())
                .isEqualTo("JSON;jsonpath=8:$.1:a[0];date_order=3:DMY;timezone=6:+08:00");
    }

    @Test
    void hasOneCanonicalFormAcrossSpellingsEndpointsAndCompression() {
        InputOptions doris = parseOptions(
                InputDialect.STREAM_LOAD,
                "Column_Separator=\\x2c",
                "skip_lines=1",
                "compress_type=gz",
                "Content-Encoding=gzip",
                "timeout=5");
        InputOptions starRocks = parseOptions(InputDialect.NATIVE, "skip_header=1", "row_delimiter=\\n");
        assertThat(doris.compression()).isEqualTo(Compression.GZIP);
        assertThat(doris.getCanonicalForm()).isEqualTo(starRocks.getCanonicalForm());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format=orc",
                "column_separator=",
                "column_separator=\\n",
                "enclose=ab",
                "enclose=,",
                "skip_lines=-1",
                "skip_lines=4000000000",
                "trim_space=yes",
                "columns=a,,b",
                "columns=a=f(b",
                "jsonpaths=$.a",
                "json_root=$.a[*]",
                "json_root=$.a",
                "timezone=Mars",
                "encoding=klingon",
                "compress_type=lzo",
                "date_order=ydm",
                "thousands_separator=.",
                "strict_mode=false"
            })
    void refusesAnInvalidOptionByName(String option) {
        assertThatThrownBy(() -> parseOptions(InputDialect.NATIVE, option))
                .hasMessageContaining(option.substring(0, option.indexOf('=')))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.INVALID_OPTION));
    }

    @Test
    void refusesSynonymsThatDisagree() {
        assertThatThrownBy(() -> parseOptions(InputDialect.NATIVE, "compress_type=gz", "compression=zstd"))
                .hasMessageContaining("contradicts");
    }
}
