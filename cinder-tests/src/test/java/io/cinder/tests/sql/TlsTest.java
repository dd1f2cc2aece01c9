package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.cinder.client.CinderClient;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.LoopbackCertificate;
import io.cinder.tests.harness.NativeTool;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.ClusterOptions;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.TemporaryCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    @TempDir
    Path directory;

    @Test
    void servesLoadsAndQueriesOnlyOverTls() throws IOException, SQLException {
        NativeTool curl = NativeTool.requireTool("curl");
        var certificate = LoopbackCertificate.create(directory);
        String certificateFile = certificate.certificateFile().toString();
        try (TemporaryCluster temporary = TemporaryCluster.create(createOptions(certificate))) {
            temporary.getCluster().start();
            LocalProcess node = temporary.getCluster().getNodes().getFirst();

            String password = temporary.getCluster().getClientConfig().password();
            String jdbcUrl = "jdbc:mariadb://127.0.0.1:" + node.getMysqlPort() + "/";

            try (var plainClient =
                    new RawHttpClient(URI.create("http://" + node.getHttpUrl().getAuthority()), "")) {
                assertThat(plainClient
                                .sendRequest(RawRequest.ofGet("/health"), TestCluster.TIMEOUT)
                                .hasSucceeded())
                        .as("/health answers without TLS")
                        .isFalse();
            }
            try (var client = new CinderClient(temporary.getCluster().getClientConfig())) {
                client.executeQuery(null, "CREATE DATABASE IF NOT EXISTS secure");
            }
            assertThatThrownBy(() -> DriverManager.getConnection(jdbcUrl, "root", password))
                    .hasMessageContaining("requires TLS");
            try (Connection connection = DriverManager.getConnection(
                    jdbcUrl + "?sslMode=verify-full&serverSslCert=" + certificateFile, "root", password)) {

                connection
                        .createStatement()
                        .execute("CREATE TABLE secure.numbers (n INT) PROPERTIES ('replication_num' = '1')");
                CommandOutput push = curl.run(
                        "--cacert",
                        certificateFile,
                        "--noproxy",
                        "*",
                        "--user",
                        "root:" + password,
                        "-XPUT",
                        "--data",
                        "42",
                        "https://127.0.0.1:%d/api/secure/numbers/loads/a"
                                .formatted(node.getHttpUrl().getPort()));
                assertThat(push.text()).contains("Success");
                assertThat(JdbcDriver.queryColumn(connection, "SELECT n FROM secure.numbers"))
                        .containsExactly("42");
            }
        }
    }

    @Test
    void commandsTrustOnlyTheCertificatesOfCaFile(@TempDir Path otherDirectory) throws IOException {
        var certificate = LoopbackCertificate.create(directory);
        String trustedOption = "--ca-file=" + certificate.certificateFile();
        String otherOption =
                "--ca-file=" + LoopbackCertificate.create(otherDirectory).certificateFile();
        Path input = Files.writeString(directory.resolve("numbers.csv"), "4711\n");
        try (TemporaryCluster temporary = TemporaryCluster.start(createOptions(certificate))) {
            LocalCluster cluster = temporary.getCluster();
            var environment =
                    Map.of("CINDER_PASSWORD", cluster.getClientConfig().password());
            String urlOption = "--url=" + cluster.getNodes().getFirst().getHttpUrl();
            String script =
                    "CREATE DATABASE secure; CREATE TABLE secure.numbers (n INT) PROPERTIES ('replication_num' = '1')";

            CommandOutput refusal = CommandOutput.runCinder(environment, "sql", urlOption, otherOption, script);
            CommandOutput creation = CommandOutput.runCinder(environment, "sql", urlOption, trustedOption, script);
            CommandOutput load = CommandOutput.runCinder(
                    environment, "load", urlOption, trustedOption, "--table=secure.numbers", input.toString());

            assertThat(refusal.exitCode()).isOne();
            assertThat(refusal.text()).contains("PKIX");
            assertThat(creation.exitCode()).as(creation.text()).isZero();
            assertThat(load.exitCode()).as(load.text()).isZero();
            assertThat(CommandOutput.runCinder("sql", "--dir=" + cluster.getDirectory(), "SELECT n FROM secure.numbers")
                            .text())
                    .contains("4711");
        }
    }

    @Test
    void reportsAnExpiringCertificateAndRenewsItWithoutRestart(@TempDir Path renewalDirectory) throws Exception {
        var renewed = LoopbackCertificate.create(renewalDirectory);
        var certificate = createCertificate(-89);
        Path authorityFile = Files.writeString(
                directory.resolve("ca.pem"),
                Files.readString(certificate.certificateFile()) + Files.readString(renewed.certificateFile()));
        ClusterOptions options = createOptions(certificate);
        options.nodeSettings = new HashMap<>(options.nodeSettings);
        options.nodeSettings.put("tls-ca-file", authorityFile.toString());
        options.coordinatorSettings = options.nodeSettings;
        try (TemporaryCluster temporary = TemporaryCluster.start(options)) {
            LocalCluster cluster = temporary.getCluster();
            LocalProcess node = cluster.getNodes().getFirst();
            assertThat(readMetrics(node)).contains("cinder_tls_certificate_expiring 1.0");
            assertThat(node.getLogFile()).content().contains("The certificate is valid only until");

            Files.write(certificate.certificateFile(), Files.readAllBytes(renewed.certificateFile()));
            waitForLog(node, "The key does not belong to the certificate");
            replaceFiles(certificate, createCertificate(-91));
            waitForLog(node, "expired at");
            replaceFiles(certificate, createCertificate(1));
            waitForLog(node, "is not valid before");
            replaceFiles(certificate, createCertificate(-7));
            waitForLog(node, "does not trust");
            try (var client = new CinderClient(cluster.getClientConfig())) {
                client.executeQuery(null, "CREATE DATABASE before_renewal");
            }

            replaceFiles(certificate, renewed);
            cluster.getProcesses().forEach(process -> waitForLog(process, "Reloaded tls-certificate-file"));
            assertThat(readMetrics(node)).contains("cinder_tls_certificate_expiring 0.0");

            // The restarted coordinator trusts only the renewed certificate.
            Files.write(authorityFile, Files.readAllBytes(renewed.certificateFile()));
            LocalProcess coordinator = cluster.getCoordinators().getFirst();
            coordinator.kill();
            coordinator.launch();
            coordinator.waitUntilReady();
            String password = cluster.getClientConfig().password();
            try (Connection connection = DriverManager.getConnection(
                    "jdbc:mariadb://127.0.0.1:%d/?sslMode=verify-full&serverSslCert=%s"
                            .formatted(node.getMysqlPort(), authorityFile),
                    "root",
                    password)) {
                connection.createStatement().execute("CREATE DATABASE after_renewal");
            }
            CommandOutput listing = CommandOutput.runCinder(
                    Map.of("CINDER_PASSWORD", password),
                    "sql",
                    "--url=" + node.getHttpUrl(),
                    "--ca-file=" + authorityFile,
                    "SHOW DATABASES");
            assertThat(listing.text()).contains("before_renewal", "after_renewal");
        }
    }

    private static void replaceFiles(LoopbackCertificate target, LoopbackCertificate source) throws IOException {
        Files.write(target.certificateFile(), Files.readAllBytes(source.certificateFile()));
        Files.write(target.keyFile(), Files.readAllBytes(source.keyFile()));
    }

    /// Creates a certificate for 90 days. OpenSSL 3.0 cannot set the start of a self-signed one.
    private LoopbackCertificate createCertificate(int startOffsetDays) throws Exception {
        Path storeFile = directory.resolve("store" + startOffsetDays + ".p12");
        String arguments =
                "-genkeypair -keyalg RSA -alias key -storepass secret -dname CN=expiring -ext san=ip:127.0.0.1 -startdate %+dd -validity 90 -keystore"
                        .formatted(startOffsetDays);
        Stream<String> command = Stream.concat(
                Stream.of(Path.of(System.getProperty("java.home"), "bin", "keytool")
                        .toString()),
                Stream.concat(Splitter.on(' ').splitToStream(arguments), Stream.of(storeFile.toString())));
        assertThat(new ProcessBuilder(command.toList()).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), "secret".toCharArray());
        return new LoopbackCertificate(
                writePem("CERTIFICATE", store.getCertificate("key").getEncoded()),
                writePem(
                        "PRIVATE KEY",
                        store.getKey("key", "secret".toCharArray()).getEncoded()));
    }

    private Path writePem(String type, byte[] content) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, null, ".pem"),
                "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                        .formatted(type, Base64.getMimeEncoder().encodeToString(content)));
    }

    private static String readMetrics(LocalProcess process) {
        return process.getHttpClient()
                .sendRequest(RawRequest.ofGet("/metrics"), TestCluster.TIMEOUT)
                .body();
    }

    private static void waitForLog(LocalProcess process, String text) {
        Waits.waitUntil(
                "the log contains: " + text,
                TestCluster.TIMEOUT,
                () -> process.readLogTail().contains(text));
    }

    private static ClusterOptions createOptions(LoopbackCertificate certificate) {
        String certificateFile = certificate.certificateFile().toString();
        String keyFile = certificate.keyFile().toString();
        var options = new ClusterOptions();
        options.nodeCount = 1;
        options.coordinatorCount = 1;
        options.nodeHeapMebibytes = 512;
        options.nodeSettings = Map.of(
                "tls-certificate-file", certificateFile, "tls-key-file", keyFile, "tls-ca-file", certificateFile);
        options.coordinatorSettings = options.nodeSettings;
        return options;
    }
}
