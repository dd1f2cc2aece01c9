package io.cinder.load.push;

import io.cinder.core.id.Label;

/// A push, without its body.
public record PushRequest(String databaseName, String tableName, Label label, String userName, PushOptions options) {}
