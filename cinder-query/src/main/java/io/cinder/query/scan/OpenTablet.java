package io.cinder.query.scan;

import io.cinder.storage.replica.TabletSnapshot;

/// A tablet of a scan, at the requested version.
record OpenTablet(ScanRequest.TabletVersion request, TabletSnapshot snapshot) {}
