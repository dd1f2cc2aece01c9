package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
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
