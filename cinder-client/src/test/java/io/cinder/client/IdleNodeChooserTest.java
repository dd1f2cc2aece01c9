package io.cinder.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.net.ConnectException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdleNodeChooserTest {
    private static final List<String> NODES = List.of("first", "second", "third");

    @Test
    void choosesIdleNodeWithoutWaitingForOthers() throws InterruptedException {
        assertThat(chooseNode(new CompletableFuture<>(), createAnswer(5), createAnswer(0)))
                .isEqualTo("third");
    }

    @Test
    void choosesLeastBusyNodeThatAnswers() throws InterruptedException {
        assertThat(chooseNode(createAnswer(9), createAnswer(5), createAnswer(7)))
                .isEqualTo("second");
        assertThat(chooseNode(new CompletableFuture<>(), createFailure(), createAnswer(7)))
                .isEqualTo("third");
    }

    @Test
    void keepsFirstNodeIfNoneAnswersOrOneHasEarlierRelease() throws InterruptedException {
        assertThat(chooseNode(createFailure(), createFailure(), createFailure()))
                .isEqualTo("first");
        assertThat(chooseNode(
                        createAnswer(9), createAnswer(5), CompletableFuture.completedFuture(OptionalLong.empty())))
                .isEqualTo("first");
    }

    @Test
    void asksNothingOfOnlyNode() throws InterruptedException {
        assertThat(IdleNodeChooser.chooseNode(List.of("only"), node -> fail("It has asked node=" + node)))
                .isEqualTo("only");
    }

    private static String chooseNode(
            CompletableFuture<OptionalLong> first,
            CompletableFuture<OptionalLong> second,
            CompletableFuture<OptionalLong> third)
            throws InterruptedException {
        return IdleNodeChooser.chooseNode(
                NODES, node -> List.of(first, second, third).get(NODES.indexOf(node)));
    }

    private static CompletableFuture<OptionalLong> createAnswer(long sizeBytes) {
        return CompletableFuture.completedFuture(OptionalLong.of(sizeBytes));
    }

    private static CompletableFuture<OptionalLong> createFailure() {
        return CompletableFuture.failedFuture(new ConnectException());
    }
}
