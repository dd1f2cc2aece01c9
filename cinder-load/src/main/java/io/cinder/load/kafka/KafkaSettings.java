package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.routine.RoutineLoadSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/// Translates the `FROM KAFKA` properties of a job into client settings.
///
/// Only listed properties pass. Others could load classes (`sasl.jaas.config`), read the server's files
/// (`ssl.keystore.location`), or skip records (`auto.offset.reset`).
public final class KafkaSettings {
    public static final String BROKER_LIST = "kafka_broker_list";
    /// A broker answers in milliseconds. A statement that names an unreachable one should fail soon.
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /// On a slow link, a fetch takes long. [ConsumerNetwork] applies [#REQUEST_TIMEOUT] to silence instead.
    private static final Duration MAX_TRANSFER_TIME = Duration.ofHours(1);

    private static final String PREFIX = "property.";
    private static final String USER_NAME = "sasl.username";
    private static final String PASSWORD = "sasl.password";
    private static final List<String> SECRET_NAMES = List.of(
            PASSWORD,
            SslConfigs.SSL_KEYSTORE_KEY_CONFIG,
            SslConfigs.SSL_KEY_PASSWORD_CONFIG,
            RegistrySettings.USER_INFO);
    private static final List<String> PASSED_NAMES = List.of(
            CommonClientConfigs.CLIENT_RACK_CONFIG,
            CommonClientConfigs.CLIENT_ID_CONFIG,
            CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
            SaslConfigs.SASL_MECHANISM,
            SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG,
            SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG,
            SslConfigs.SSL_KEYSTORE_KEY_CONFIG,
            SslConfigs.SSL_KEY_PASSWORD_CONFIG,
            SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG);

    /// The client properties that a job may state.
    public static final List<String> PROPERTY_NAMES = Stream.concat(
                    PASSED_NAMES.stream(), Stream.of(USER_NAME, PASSWORD, CommonClientConfigs.GROUP_ID_CONFIG))
            .map(name -> PREFIX + name)
            .toList();

    private KafkaSettings() {}

    public static boolean isSecret(String propertyName) {
        return SECRET_NAMES.stream().anyMatch(propertyName::endsWith);
    }

    public static Map<String, String> maskSecrets(Map<String, String> properties) {
        return Maps.transformEntries(properties, (name, value) -> isSecret(name) ? "******" : value);
    }

    /// Throws if `changes` could send a stored password to another server, or expose it on the network. The user who
    /// alters a job need not be the one who knows its password.
    public static void checkPasswordRestated(Map<String, String> stored, Map<String, String> changes) {
        for (String name : List.of(PREFIX + PASSWORD, RegistrySettings.USER_INFO)) {
            if (stored.containsKey(name)
                    && !changes.containsKey(name)
                    && !stored.entrySet().containsAll(changes.entrySet())) {
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "A statement that changes the connection properties %s must also state %s"
                                .formatted(changes.keySet(), name));
            }
        }
    }

    /// Returns `spec` for a node in `rack`, whose consumers then prefer the replicas there. A rack of the job prevails.
    public static RoutineLoadSpec applyNodeRack(RoutineLoadSpec spec, String rack) {
        Map<String, String> properties = new HashMap<>(spec.sourceProperties());
        properties.putIfAbsent(PREFIX + CommonClientConfigs.CLIENT_RACK_CONFIG, rack);
        return spec.withSourceProperties(properties);
    }

    static Map<String, Object> createClientSettings(Map<String, String> properties) {
        Map<String, Object> settings = new HashMap<>();
        for (String name : PASSED_NAMES) {
            settings.computeIfAbsent(name, _ -> properties.get(PREFIX + name));
        }
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, requireNonNull(properties.get(BROKER_LIST)));
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) REQUEST_TIMEOUT.toMillis());
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) REQUEST_TIMEOUT.toMillis());
        settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
        if (settings.containsKey(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG)) {
            settings.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
        }
        if (settings.containsKey(SslConfigs.SSL_KEYSTORE_KEY_CONFIG)) {
            settings.put(SslConfigs.SSL_KEYSTORE_TYPE_CONFIG, "PEM");
        }
        if (properties
                .getOrDefault(PREFIX + CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "")
                .toUpperCase(Locale.ROOT)
                .contains("SASL")) {
            settings.put(SaslConfigs.SASL_JAAS_CONFIG, formatLogin(properties));
        }
        return settings;
    }

    static Map<String, Object> createConsumerSettings(Map<String, String> properties, int maxFetchBytes) {
        Map<String, Object> settings = createClientSettings(properties);
        settings.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) MAX_TRANSFER_TIME.toMillis());
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, maxFetchBytes);
        // The default of 64 KiB allows only that much per round trip: 6 MB/s at 10 ms. With -1, the kernel adapts it.
        settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
        // The default of 500 makes the fixed cost of a poll significant for rows of 100 bytes.
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 4_000);
        return settings;
    }

    private static String formatLogin(Map<String, String> properties) {
        String mechanism = properties.getOrDefault(PREFIX + SaslConfigs.SASL_MECHANISM, "");
        Class<?> loginModule = switch (mechanism) {
            case "PLAIN" -> PlainLoginModule.class;
            case "SCRAM-SHA-256", "SCRAM-SHA-512" -> ScramLoginModule.class;
            default ->
                throw new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "property.sasl.mechanism must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512, but is '%s'"
                                .formatted(mechanism));
        };
        return "%s required username=%s password=%s;"
                .formatted(
                        loginModule.getName(),
                        quoteCredential(properties, USER_NAME),
                        quoteCredential(properties, PASSWORD));
    }

    private static String quoteCredential(Map<String, String> properties, String name) {
        String value = properties.get(PREFIX + name);
        if (value == null || CharMatcher.javaIsoControl().matchesAnyOf(value)) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION, "SASL needs %s%s, without control characters".formatted(PREFIX, name));
        }
        return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
