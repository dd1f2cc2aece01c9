package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Message;
import java.util.List;

/// Tells a replica that it gets no further [WriteRun] of a run, and can read the rest from `holders`. It is only a
/// hint: the last step of the job copies any run that is still missing.
@TypeId(1107)
public record CopyRun(TransactionId transactionId, RunId runId, List<NodeIncarnation> holders) implements Message {}
