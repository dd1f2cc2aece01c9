package io.cinder.server.push;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.MediaType;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.OptionReader;
import io.cinder.load.push.PushOptions;
import io.cinder.server.http.HttpExchange;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// Reads the options of a request from its headers. A name may have hyphens instead of underscores, because proxies
/// such as nginx drop the headers that have underscores.
final class OptionHeaders {
    /// Names a header whose value is URL-encoded, and which must arrive. It is a query parameter, which proxies keep.
    static final String ENCODED_HEADER_PARAMETER = "encoded_header";

    static final String PROXY_ADVICE =
            "A proxy may have dropped the headers whose names have underscores. Write hyphens instead, or give nginx the settings 'underscores_in_headers on' and 'proxy_http_version 1.1'";

    /// The options that routes read besides [PushOptions].
    private static final Set<String> ROUTE_OPTIONS = Set.of(
            "db",
            "table",
            "label",
            "two_phase_commit",
            "txn_operation",
            TransactionAddressing.TYPE_HEADER,
            "idle_transaction_timeout",
            TransactionAddressing.ID_PARAMETER,
            TransactionAddressing.PREVIOUS_ID_PARAMETER);

    private OptionHeaders() {}

    /// [#checkSpellings] ensures that the choice between the two spellings does not matter.
    static Optional<String> findOption(HttpExchange exchange, String name) {
        return exchange.findHeader(name.replace('-', '_')).or(() -> exchange.findHeader(name.replace('_', '-')));
    }

    static boolean isOption(String name) {
        return ROUTE_OPTIONS.contains(OptionReader.normalizeName(name)) || PushOptions.isOption(name);
    }

    /// Refuses a route's option whose two spellings have different values. [OptionReader] does so for the others.
    static void checkSpellings(HttpExchange exchange) {
        for (String name : ROUTE_OPTIONS) {
            Optional<String> value = exchange.findHeader(name);
            if (value.isPresent()
                    && !exchange.findHeader(name.replace('_', '-'))
                            .map(value.get()::equals)
                            .orElse(true)) {
                throw RequestChecks.createRepetitionError(name);
            }
        }
    }

    /// Returns the decoded headers of a request with rows, by lower-case name.
    static Map<String, String> readHeaders(HttpExchange exchange) {
        Map<String, String> headers = exchange.getHeaders();
        for (String name : exchange.getQueryParameterValues(ENCODED_HEADER_PARAMETER)) {
            if (findOption(exchange, name).isEmpty()) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "The query string names the header %s, which did not arrive. %s".formatted(name, PROXY_ADVICE));
            }
            for (String spelling : List.of(name.replace('-', '_'), name.replace('_', '-'))) {
                exchange.findHeader(spelling)
                        .ifPresent(value -> headers.put(spelling.toLowerCase(Locale.ROOT), decodeHeader(name, value)));
            }
        }
        // Unless it is configured, nginx both forwards with HTTP/1.0 and drops underscores.
        if (exchange.isHttp10()) {
            OptionReader.checkOption(
                    headers.keySet().stream()
                            .anyMatch(name -> name.contains("_")
                                    || (name.contains("-") && !name.startsWith("content-") && isOption(name))),
                    "This load uses HTTP/1.0, as nginx does by default, and has no option with an underscore or a hyphen. "
                            + PROXY_ADVICE
                            + ". If it needs no such option, send 'two-phase-commit: false'");
        }
        return headers;
    }

    /// Returns `headers` with the `charset` of `Content-Type` as the default of `encoding`.
    static Map<String, String> applyCharset(Map<String, String> headers) {
        String contentType = headers.getOrDefault("content-type", "");
        if (headers.containsKey("encoding")
                || Stream.of("parquet", "avro").anyMatch(headers.getOrDefault("format", "")::equalsIgnoreCase)
                || !contentType.toLowerCase(Locale.ROOT).contains("charset")) {
            return headers;
        }
        try {
            Charset charset = MediaType.parse(contentType).charset().or(UTF_8);
            // Libraries add UTF-8 to any text, so it does not declare that NUL bytes are data.
            return charset.equals(UTF_8)
                    ? headers
                    : ImmutableMap.<String, String>builder()
                            .putAll(headers)
                            .put("encoding", charset.name())
                            .buildOrThrow();
        } catch (IllegalArgumentException | IllegalStateException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Content-Type '%s' names no supported charset; correct it, or set encoding".formatted(contentType),
                    failure);
        }
    }

    /// Returns the tuning options among `headers`, and the unknown names with an underscore, which no standard header
    /// has.
    static List<String> listIgnoredNames(Map<String, String> headers) {
        return headers.keySet().stream()
                .filter(name -> PushOptions.isTuningOption(name)
                        || (name.contains("_") && !headers.containsKey(name.replace('_', '-')) && !isOption(name)))
                .map(OptionReader::normalizeName)
                .distinct()
                .sorted()
                .toList();
    }

    private static String decodeHeader(String name, String value) {
        try {
            byte[] bytes = URLDecoder.decode(value, ISO_8859_1).getBytes(ISO_8859_1);
            checkArgument(CharMatcher.ascii().matchesAllOf(value) && Utf8.isWellFormed(bytes));
            return new String(bytes, UTF_8);
        } catch (IllegalArgumentException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "Header %s is not URL-encoded UTF-8".formatted(name), failure);
        }
    }
}
