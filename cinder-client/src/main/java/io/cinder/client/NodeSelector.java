package io.cinder.client;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/// Selects nodes round-robin, skips those that failed recently, and gives slow ones their [NodeShares]. Thread-safe.
final class NodeSelector {
    private final List<URI> nodeUrls;
    private final NodeShares shares = new NodeShares();
    private int index;

    NodeSelector(List<URI> nodeUrls) {
        this.nodeUrls = nodeUrls;
        index = new Random().nextInt(nodeUrls.size());
    }

    /// If it skips every node, it selects the next slow one, or else the successor of the previous selection.
    synchronized URI selectNode() {
        int fallbackStep = 0;
        for (int step = 1; step <= nodeUrls.size(); step++) {
            URI nodeUrl = nodeUrls.get((index + step) % nodeUrls.size());
            if (!shares.hasFailedRecently(nodeUrl)) {
                if (shares.drawAcceptance(nodeUrl)) {
                    return advanceIndex(step);
                }
                fallbackStep = fallbackStep == 0 ? step : fallbackStep;
            }
        }
        return advanceIndex(Math.max(1, fallbackStep));
    }

    /// Returns up to `count` distinct nodes. The next call starts with the second one, so all get their turns as first.
    synchronized List<URI> selectNodes(int count) {
        URI first = selectNode();
        int firstIndex = index;
        List<URI> selected = Stream.concat(Stream.of(first), Stream.generate(this::selectNode))
                .limit(count)
                .distinct()
                .toList();
        index = firstIndex;
        return selected;
    }

    private URI advanceIndex(int stepCount) {
        index = (index + stepCount) % nodeUrls.size();
        return nodeUrls.get(index);
    }

    NodeShares getShares() {
        return shares;
    }
}
