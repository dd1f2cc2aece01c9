package io.cinder.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    private static final URI FIRST = URI.create("http://Node-1:8040");
    private static final URI SECOND = URI.create("https://[::1]:8040/");
    private static final URI THIRD = URI.create("http://node-1:8050");

    private final NodeSelector selector = new NodeSelector(List.of(FIRST, SECOND, THIRD));

    @Test
    void givesSlowNodesTheirSharesUntilAResponseOmitsThem() {
        selector.getShares().recordResponse(THIRD, "node-1:8040=10,[::1]:8040=50,unknown:1=1,malformed");

        // The bounds are over ten standard deviations from the means.
        Map<URI, Long> counts = countSelections(160_000);
        assertThat(counts.get(FIRST)).isBetween(8_500L, 11_500L);
        assertThat(counts.get(SECOND)).isBetween(47_000L, 53_000L);

        selector.getShares().recordResponse(THIRD, "");
        assertThat(countSelections(300).values()).containsExactly(100L, 100L, 100L);
    }

    @Test
    void prefersSlowNodeToFailedOnes() {
        selector.getShares().recordResponse(FIRST, "node-1:8040=1");
        selector.getShares().recordFailure(SECOND);
        selector.getShares().recordFailure(THIRD);

        assertThat(countSelections(100)).containsOnlyKeys(FIRST);
    }

    private Map<URI, Long> countSelections(int count) {
        return Stream.generate(selector::selectNode).limit(count).collect(groupingBy(url -> url, counting()));
    }
}
