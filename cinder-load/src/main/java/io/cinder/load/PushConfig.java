package io.cinder.load;

import java.time.Duration;

/// How a retry treats the other attempts with its label.
///
/// @param probeTimeout a loader that is slower counts as dead, so a paused one delays a retry by at most this time
/// @param pollInterval how often a waiting retry asks for the outcome
/// @param maxRacingBodyBytes a body up to this size always races, because loading it costs less than waiting
public record PushConfig(Duration probeTimeout, Duration pollInterval, long maxRacingBodyBytes) {
    public static final PushConfig DEFAULT = new PushConfig(Duration.ofMillis(250), Duration.ofMillis(100), 1 << 20);
}
