# Long JSON strings exhausted the heap

An independent tester (a model) found this. A text record or a parameter of 4 MB ended a small node, and a line of 50 MB ended `tandem commit`.
The parsers built a whole UTF-16 `String` before any limit was checked.

The strings of a long line are now encoded in parts, and bytes beyond the limit of a record are only counted. The size of the transaction is checked while it is parsed.
A parameter's string has at most 65,536 characters. Names cost one more copy, which was not measured.
`TransactionParserTest.longTextIsDecodedInParts`, `edge/text_commit_exhausts_heap.py` and `edge/commit_dies_on_long_line.py` show it.
