# A node loaded a certificate that no peer accepts

An independent tester (a model) renewed the certificates with a P-521 key. No command and no restarted node could connect.

**Cause.** The node validated the files with the JDK, and made its handshakes with BoringSSL.

**Fix.** Before it uses new files, the node makes a handshake with itself in memory. A list of curves would miss the next difference between the libraries.

**Test.** `TlsClusterTest.certificateThatCompletesNoHandshakeIsRefused`. The script is `testing/faults/edge/p521_certificate.py`.

**Cost.** One handshake at each start and reload.
