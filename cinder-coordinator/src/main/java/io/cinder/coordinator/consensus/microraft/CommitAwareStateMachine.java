package io.cinder.coordinator.consensus.microraft;

import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.statemachine.StateMachine;

/// A state machine that also learns of the entries that MicroRaft applies itself, which are the member changes.
public interface CommitAwareStateMachine extends StateMachine, InternalCommitAware {}
