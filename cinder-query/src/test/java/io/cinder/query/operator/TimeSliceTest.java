package io.cinder.query.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.OrderKey;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.expression.Expression;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TimeSliceTest {
    private static final int BATCH_COUNT = 5;

    static Stream<PlanNode> listReducingSteps() {
        PlanNode row = new PlanNode.Project(new PlanNode.SingleRow(), List.of(Expression.Constant.of(7L)));
        var input = new PlanNode.UnionAll(Collections.nCopies(BATCH_COUNT, row), row.getTypes());
        return Stream.of(
                new PlanNode.Aggregate(input, input.createReferences(), List.of(), true),
                new PlanNode.Sort(input, List.of(new OrderKey(0, false, true)), 1));
    }

    @ParameterizedTest
    @MethodSource("listReducingSteps")
    void returnsEmptyBatchAfterEachSliceAndKeepsState(PlanNode step) {
        var nanos = new AtomicLong();
        LongSupplier clock = () -> nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        MemoryPool share =
                new Simulation(1).addProcess("node").getEnvironment().memory().getPool(MemoryShare.QUERY);
        var context = new ExecutionContext(
                new QueryMemoryPool(share, 1 << 20).openAccount("a test"), () -> {}, new TimeSlice(clock), () -> 1);
        Operator operator = new OperatorFactory(context, clock, null, null).createOperator(step);

        assertThat(Stream.generate(operator::readBatch)
                        .takeWhile(Objects::nonNull)
                        .map(ColumnBatch::getRowCount))
                .containsExactly(0, 0, 0, 0, 0, 1);
    }
}
