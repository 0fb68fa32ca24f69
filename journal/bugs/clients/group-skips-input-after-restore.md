# A group skips an input after a restore

The tester of a user's first week found this (US1). It is also the groups' part of KN15.

**How it showed.** A handler ran while the data directories were restored. Its reply to the removed input committed, and moved the position past the next input, which never got a reply.

**Cause.** A reply expected only the position and the owner. The restore brought both back, and the client sent the reply again on its next connection.

**Fix.** A reply is sent only on a connection on which a leader has confirmed the input's stamp. A recovery can leave the connection open, so the host also repairs its position by the input's timestamp afterwards. The example `Agent` has [another fix](agent-replies-to-lost-input.md). [The decision](../../decisions/group-replies-and-restores.md) has the options.

**Tests.** `GroupRestoreTest`, `test_reply_after_a_reconnect_needs_its_input`, "commits a reply after a reconnect only if the inbox still has its input", and `user/restore_skips_new_input.py` in three languages.

**Cost.** A reply that is unfinished at a reconnect takes one more round trip.
