package io.cinder.load.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.OptionReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/// The `FROM KAFKA` properties that name a schema registry.
///
/// @param urls without credentials or a final slash
/// @param userInfo `user:password`, which is encrypted in a stored job
/// @param certificates the trusted ones as PEM text; null for those of the JVM
public record RegistrySettings(
        List<String> urls,
        @Nullable String userInfo,
        @Nullable String certificates) {
    public static final String URL = "confluent.schema.registry.url";
    static final String USER_INFO = "confluent.schema.registry.basic.auth.user.info";
    private static final String CERTIFICATES = "confluent.schema.registry.ssl.truststore.certificates";

    public static final List<String> PROPERTY_NAMES = List.of(URL, USER_INFO, CERTIFICATES);

    private static final Pattern URL_SYNTAX =
            Pattern.compile("(https?://(?:[-.A-Za-z0-9]+|\\[[:0-9A-Fa-f]+])(?::\\d{1,5})?(?:/[-\\w./:~]*)?)");
    private static final Pattern URL_CREDENTIALS = Pattern.compile("(\\s*https?://)(.*)@([^@]*)", Pattern.DOTALL);

    /// Returns `properties` with the `user:password@` of a URL, as StarRocks takes it, in the secret property.
    public static Map<String, String> extractCredentials(Map<String, String> properties) {
        Matcher url = URL_CREDENTIALS.matcher(properties.getOrDefault(URL, ""));
        if (!url.matches()) {
            return properties;
        }
        OptionReader.checkOption(
                !properties.containsKey(USER_INFO) && !url.group(2).contains("://"),
                "State the credentials of the registry once: in the first URL, or in " + USER_INFO);
        Map<String, String> result = new TreeMap<>(properties);
        result.put(URL, url.group(1) + url.group(3));
        try {
            result.put(USER_INFO, URLDecoder.decode(url.group(2).replace("+", "%2B"), UTF_8));
        } catch (IllegalArgumentException _) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "The credentials in %s are not percent-encoded".formatted(URL));
        }
        return result;
    }

    /// Returns empty without a URL. An error quotes no value, which could hold a misplaced password.
    public static Optional<RegistrySettings> parseSettings(Map<String, String> properties) {
        if (!properties.containsKey(URL)) {
            OptionReader.checkOption(
                    Collections.disjoint(properties.keySet(), PROPERTY_NAMES), "A registry's properties need " + URL);
            return Optional.empty();
        }
        List<String> urls = Splitter.on(',')
                .trimResults()
                .splitToStream(properties.get(URL))
                .map(CharMatcher.is('/')::trimTrailingFrom)
                .toList();
        OptionReader.checkOption(
                urls.size() <= 10 && urls.stream().allMatch(RegistrySettings::isValidUrl),
                URL + " must list 1 to 10 URLs of the form http[s]://host[:port][/path]");
        var settings = new RegistrySettings(urls, properties.get(USER_INFO), properties.get(CERTIFICATES));
        if (settings.certificates != null) {
            createTlsContext(settings.certificates);
        }
        return Optional.of(settings);
    }

    HttpClient createClient() {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .followRedirects(HttpClient.Redirect.NEVER);
        return (certificates == null ? builder : builder.sslContext(createTlsContext(certificates))).build();
    }

    /// Omits the secret.
    @Override
    public String toString() {
        return "RegistrySettings" + urls;
    }

    private static boolean isValidUrl(String url) {
        try {
            return URL_SYNTAX.matcher(url).matches()
                    && URI.create(url).getHost() != null
                    && URI.create(url).getPort() <= 0xffff;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static SSLContext createTlsContext(String certificates) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(certificates.getBytes(UTF_8)))) {
                store.setCertificateEntry("certificate-" + store.size(), certificate);
            }
            OptionReader.checkOption(store.size() > 0, CERTIFICATES + " has no certificate");
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "%s is not PEM text: %s".formatted(CERTIFICATES, failure.getMessage()));
        }
    }
}
