# Audit of the promises

The simulator and the benchmark check Tandem with Tandem's own client and checkers, so a misreading that
they share with the server would pass. `audit/` was written from the customer's requirements, the README,
`docs/` and the error table of `protocol/test-vectors/wire.json`, before its author read any of the code.
