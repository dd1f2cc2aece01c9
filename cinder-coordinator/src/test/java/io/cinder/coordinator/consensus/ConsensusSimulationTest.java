package io.cinder.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// For a longer run, pass `-Dcinder.seedCount=2000`; to repeat one seed, add `-Dcinder.firstSeed`.
class ConsensusSimulationTest {
    private static final long FIRST_SEED = Long.getLong("cinder.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("cinder.seedCount", 25);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void staysSafeDuringFaultsAndProgressesAfterThem(int memberCount) {
        assertAllSeedsPass(seed -> new FaultScenario(seed, memberCount, UnaryOperator.identity()).runScenario());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void violatesSafetyWithoutRestartRule(int memberCount) {
        assertSomeSeedViolatesSafety(
                seed -> new FaultScenario(seed, memberCount, RestartRuleBypass::new).runScenario());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void staysSafeWhenOperatorAssertsCurrentDisks(int memberCount) {
        assertAllSeedsPass(seed -> new FaultScenario(seed, memberCount, UnaryOperator.identity())
                .addDiskAssertions(/* truthful= */ true)
                .runScenario());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void staysSafeWhenConnectionsOfRunningLeadersReset(int memberCount) {
        assertAllSeedsPass(seed -> new FaultScenario(seed, memberCount, UnaryOperator.identity())
                .addConnectionResets()
                .runScenario());
    }

    @Test
    void violatesSafetyIfOperatorAssertsOldDisk() {
        assertSomeSeedViolatesSafety(seed -> new FaultScenario(seed, 3, UnaryOperator.identity())
                .addDiskAssertions(/* truthful= */ false)
                .runScenario());
    }

    @Test
    void staysSafeWhilePartitionsInterruptMemberChanges() {
        assertAllSeedsPass(seed -> new MembershipScenario(seed, UnaryOperator.identity()).runScenario());
    }

    @Test
    void violatesSafetyIfHalfOfVotersCommit() {
        assertSomeSeedViolatesSafety(seed -> new MembershipScenario(seed, MajorityBypass::new).runScenario());
    }

    @Test
    void replaysIdenticallyFromSameSeed() {
        assertThat(new FaultScenario(1, 5, UnaryOperator.identity()).runScenario())
                .isEqualTo(new FaultScenario(1, 5, UnaryOperator.identity()).runScenario());
    }

    private static void assertAllSeedsPass(LongConsumer scenario) {
        List<String> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .mapToObj(seed -> findFailure(scenario, seed))
                .flatMap(Optional::stream)
                .toList();
        assertThat(failures).isEmpty();
    }

    private static void assertSomeSeedViolatesSafety(LongConsumer scenario) {
        Optional<String> violation = LongStream.range(0, 2000)
                .mapToObj(seed -> findFailure(scenario, seed))
                .flatMap(Optional::stream)
                .filter(message -> message.contains("Safety violation"))
                .findFirst();
        assertThat(violation).isPresent();
    }

    private static Optional<String> findFailure(LongConsumer scenario, long seed) {
        try {
            scenario.accept(seed);
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of(failure.getMessage());
        }
    }
}
