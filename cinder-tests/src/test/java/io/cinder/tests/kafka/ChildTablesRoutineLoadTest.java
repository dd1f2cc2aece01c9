package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.push.Receipts;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChildTablesRoutineLoadTest extends RoutineLoadTestBase {
    @Test
    void commitsAllTablesWithTheOffsetsAndStopsBeforeAnInvalidReceipt() throws Exception {
        try (TopicFixture topic = createJob()) {
            String query = "SELECT sku, SUM(amount) FROM receipt_lines GROUP BY sku";
            topic.executeStatement("CREATE MATERIALIZED VIEW totals AS " + query);
            topic.sendValues(
                    0, List.of(Receipts.formatReceipt(1), Receipts.formatInvalidReceipt(2), Receipts.formatReceipt(3)));

            assertThat(topic.waitUntilPaused()).contains("receipt_lines.amount", "$.lines[2] of id=2");
            assertThat(countRows(topic)).isEqualTo("1|2|1");

            topic.executeStatement("ALTER ROUTINE LOAD FOR job PROPERTIES ('max_error_number' = '1')");
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 3);
            assertThat(countRows(topic)).isEqualTo("2|3|2");
            assertThat(topic.queryRows(query)).containsExactly("A|15");
        }
    }

    @Test
    void followsARenamedChildTableAndPausesWithoutIt() throws Exception {
        try (TopicFixture topic = createJob()) {
            topic.executeStatement("ALTER TABLE payments RENAME old_payments");
            topic.executeStatement("CREATE TABLE payments (id BIGINT, method STRING, amount INT)");
            topic.executeStatement("ALTER TABLE receipt_lines ADD COLUMN note STRING");
            topic.sendValues(0, List.of(Receipts.formatReceipt(1)));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            assertThat(topic.queryRows("SELECT id FROM old_payments")).containsExactly("1");

            topic.executeStatement("DROP TABLE old_payments");
            topic.sendValues(0, List.of(Receipts.formatReceipt(2)));
            assertThat(topic.waitUntilPaused()).contains("Child table 'payments' was dropped");
            assertThat(countRows(topic)).isEqualTo("1|2|0");

            topic.executeStatement("ALTER ROUTINE LOAD FOR job PROPERTIES (%s)".formatted(Receipts.PROPERTIES));
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            assertThat(countRows(topic)).isEqualTo("2|5|1");
        }
    }

    @Test
    void continuesAfterARestoreOnceItsChildTablesAreStatedAgain() throws Exception {
        try (TopicFixture topic = createJob()) {
            topic.sendValues(0, List.of(Receipts.formatReceipt(1)));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1);
            topic.executeStatement("DROP VIEW receipts");
            Receipts.backUpDatabase(cluster, topic.name);
            topic.sendValues(0, List.of(Receipts.formatReceipt(2)));
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            List.of("events", "receipt_lines", "payments")
                    .forEach(table -> topic.executeStatement("DROP TABLE " + table));
            cluster.runBackupJob(topic.name, "RESTORE SNAPSHOT early FROM " + topic.name);
            topic.executeStatement("CREATE VIEW receipts AS SELECT * FROM events");

            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.waitUntilPaused()).contains("the job was restored");
            assertThat(countRows(topic)).isEqualTo("1|2|1");

            topic.executeStatement("ALTER ROUTINE LOAD FOR job PROPERTIES (%s)".formatted(Receipts.PROPERTIES));
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            assertThat(countRows(topic)).isEqualTo("2|5|2");
        }
    }

    @Test
    void pausesWhenItsOwnerLosesAChildTable() throws Exception {
        try (TopicFixture topic = createJob()) {
            String user = "owner_of_" + topic.name;
            topic.executeStatement("CREATE USER %s IDENTIFIED BY 'long-password'".formatted(user));
            topic.executeStatement("GRANT ADMIN ON events TO " + user);
            topic.executeStatement("GRANT LOAD ON payments TO " + user);
            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");
            var alter =
                    RawRequest.ofSql(topic.name, "ALTER ROUTINE LOAD FOR job PROPERTIES ('max_error_number' = '1')");
            assertThat(Receipts.sendAsUser(cluster, user, alter)).contains("ACCESS_DENIED", "receipt_lines");

            topic.executeStatement("GRANT LOAD ON receipt_lines TO " + user);
            // The node may not have read the grant yet.
            Waits.waitUntil(
                    "the user owns the job",
                    TestCluster.TIMEOUT,
                    () -> !Receipts.sendAsUser(cluster, user, alter).contains("ACCESS_DENIED"));
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            topic.executeStatement("REVOKE LOAD ON payments FROM " + user);

            assertThat(topic.waitUntilPaused()).contains("LOAD privilege on table 'payments'");
        }
    }

    /// The parent table is `events`.
    private TopicFixture createJob() throws Exception {
        TopicFixture topic = createTopic(1);
        topic.executeStatement("DROP TABLE events");
        Receipts.listCreateStatements()
                .forEach(sql -> topic.executeStatement(sql.replace("TABLE receipts", "TABLE events")));
        topic.executeStatement("CREATE VIEW receipts AS SELECT * FROM events");
        topic.createJob("PROPERTIES (%s)".formatted(Receipts.PROPERTIES), TopicFixture.FROM_BEGINNING);
        return topic;
    }

    private String countRows(TopicFixture topic) {
        return Receipts.countRows(cluster, topic.name);
    }
}
