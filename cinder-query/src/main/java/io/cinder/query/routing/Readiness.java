package io.cinder.query.routing;

/// How well a node would serve a scan, in the order of preference.
enum Readiness {
    READY,
    /// It is healthy, but [SlowStart] has not yet seen it keep up with the other nodes.
    WARMING_UP,
    UNHEALTHY
}
