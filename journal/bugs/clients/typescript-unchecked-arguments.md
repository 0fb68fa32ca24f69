# TypeScript dropped or changed arguments silently

The tester of the clients (CL3) found that text with an unpaired surrogate was acknowledged and stored with U+FFFD. The tester of the reports (RP5) found that positions in a plain object were ignored, so that a resumed follow repeated everything, and that a misplaced `idempotencyKey` was ignored, so that a repeat was stored twice.

## Cause

Only tsc checked the arguments, and `TextEncoder` replaces silently.

## Fix

`encodeUtf8` refuses text that is not well formed. Every call checks its options against a table that tsc keeps complete, and refuses unknown names and other types. A `Map` as headers or metadata used to become empty, and is refused too. A dead letter's error text is cut at a fixed length, so it is made well formed.

## Tests

`arguments.test.ts`; `clients/typescript_unpaired_surrogate.py` and `reports/typescript_resume_ignores_object.py`.

## Cost

A program that passes unknown options or `null` gets a `TypeError`. The time of the checks was not measured.

## Four more arguments

The next tester of the clients (CT3-5) found that `listLags` turned any value into a cursor's name, and so returned wrong lags. `commit` ignored a second transaction, an `ArrayBuffer` passed as empty headers, and a logger without `warn` ended its host at the first warning. Each is now a `TypeError`, and `arguments.test.ts` has them.
