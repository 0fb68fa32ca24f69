# The Python client handled TLS unlike the Java client

Independent testers (models) found that the documented CA rotation stranded a running Python client, and that a follow stayed silent when
its cluster was re-created without TLS.

The client read its CA file once, and took every TLS error but a failed verification for an outage. It now reads the file for each connection, and keeps the previous content
while the file is unreadable. Any TLS error but the end of the connection is a refusal.

The tests are `test_reads_the_ca_file_for_each_connection` and `test_a_server_without_tls_is_a_refusal`, and on real processes
`earlier/python_ca_rotation.py` and `answers/python_follow_silent_without_tls.py`. Each connection costs one more read of the file.
