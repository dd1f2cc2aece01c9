package io.cinder.core.runtime;

/// A handle on a timer or a subscription.
@FunctionalInterface
public interface Cancellable {
    /// Has no effect on something that has already ended.
    void cancel();
}
