package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.cli.cluster.ClusterOptions;
import io.cinder.cli.cluster.LocalProcess;
import io.cinder.cli.cluster.TemporaryCluster;
import io.cinder.cli.support.RawHttpClient;
import io.cinder.cli.support.RawRequest;
import io.cinder.client.CinderClient;
import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.LoopbackCertificate;
import io.cinder.tests.harness.NativeTool;
import io.cinder.tests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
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
        try (TemporaryCluster temporary = TemporaryCluster.create(
                createOptions(certificateFile, certificate.keyFile().toString()))) {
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

    private static ClusterOptions createOptions(String certificateFile, String keyFile) {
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
