package io.cinder.tests.kafka;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;

/// Gives each subclass the shared cluster and a broker of its own.
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RoutineLoadTestBase {
    TestCluster cluster;

    @AutoClose
    KafkaBroker broker;

    @BeforeAll
    void startBroker(TestCluster sharedCluster) throws Exception {
        cluster = sharedCluster;
        broker = new KafkaBroker();
    }

    /// The records of the topic never expire.
    TopicFixture createTopic(int partitionCount) throws Exception {
        return new TopicFixture(cluster, broker, partitionCount, Map.of("retention.ms", "-1"));
    }
}
