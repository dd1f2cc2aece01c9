package io.cinder.query.routing;

import java.util.List;

/// One node's scan of several tablets. Its result cannot be split by tablet.
record ScanAttempt(RemoteScan scan, List<ScanTablet> tablets, ResultSpool spool) {}
