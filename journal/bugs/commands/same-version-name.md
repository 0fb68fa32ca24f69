# Three incompatible builds were named 0.1.0

**Found by** a model that listed the documents' promises, among twelve contradictions.

**Fix.** This build is 0.2.0. A new number alone would have been worse: unpacked over 0.1.0, the launcher took the first `tandem-cli` jar, which is the old one. A build now has a
`version` file, which selects its jars and its AOT cache. `packaging/test-archive` unpacks over stale files.

In the other contradictions, the documents now agree on what the product does, apart from late expiry and stalled follows, which were bugs.
