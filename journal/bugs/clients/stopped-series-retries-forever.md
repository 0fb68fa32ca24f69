# A transaction of a stopped series was retryable for ever

An independent tester (a model) found it. The documented loop, which commits the same object after a retryable error, never ended.

## Cause

The error of a stopped series is retryable, but a series never resumes.

## Fix

Committing an object of a series again after it has failed with a retryable error gives the final `INVALID_REQUEST`, with the same
known or unknown outcome.

## Tests

`ClientSeriesTest.reportsAFinalErrorForTheRetryOfAStoppedSeries` and its Python twin; `clients/stopped_series_retries_forever.py`.

## Cost

None.

## Limits and wrong guesses

The first error is still the retryable `ABORTED`. Making it final was rejected, because applications that follow the example
agents start a new series only after a retryable error.
