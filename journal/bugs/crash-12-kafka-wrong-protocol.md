# CRASH-12: a Kafka address that answered in another protocol ended the nodes

Found by an independent test of library assumptions, run by a model.

**Symptom.** A job whose address was an HTTP or TLS port ended its nodes with `OutOfMemoryError`.

**Cause.** The client allocates as many bytes as the first four of a response state, and has no setting to limit that.

**Fix.** `BrokerConnections` reads the length of every response before the client does, after TLS and also during SASL, and closes a
connection that exceeds the limit. The error says that the answer is not in the Kafka protocol.

**Rejected.** Probing an address first: a server can change afterwards, and brokers advertise other addresses. A pass-through
`SSLEngine` is the client's only public hook for the bytes, but would put every plaintext connection on its TLS path.

**Test.** `KafkaNetworkFaultTest.refusesAnswerInAnotherProtocol`.

**Cost.** `ClientInternals` replaces private fields of the client, so a new client version may need changes there.
