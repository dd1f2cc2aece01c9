# ACCESS-5: a node with an untrusted certificate joined

**Found by** an independent test of access control, run by a model.

**Symptom.** A node with a certificate of another CA and host served queries and looked healthy, although no peer could connect
to it. A rolling renewal therefore continued until loads failed.

**Cause.** Only the initiator of a connection verified its peer, and the acceptor answered on that connection.

**Fix.** The initiator sends its certificate. `PeerCertificates` verifies it as a server's, so existing certificates stay valid,
and checks it against the address in the handshake.

**Rejected.** Answering only on a connection of our own: the refused node's registration would still take effect. A check of the
process's own certificate at its start: its `tls-ca-file` need not be that of its peers.

**Test.** `PeerCertificateTest`.

**Cost.** One more signature and verification per internal connection.

**Peers without a certificate.** 0.2.0 sends none, and a cluster upgrades one process at a time. So a process requires one once it
knows that the cluster has feature level 3, and then also closes the connections that it accepted without one.

**Remains.** A program that knows the cluster secret can connect without a certificate before the upgrade is finalized
(`known_secrets.py untrusted_certificate`), and to a starting process that has not yet read the level.

**Second find.** An independent test of sessions, run by a model, upgraded a process whose `tls-ca-file` also held its private key,
and it did not start (CORE-11). The JDK's reader refuses other PEM blocks. `PeerCertificates` now uses Netty's, as initiators do
(`PeerCertificateTest.skipsAPrivateKeyInTheAuthorityFile`).
