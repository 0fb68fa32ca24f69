# The status page continued its live view on a re-created cluster

An independent tester (a model) found it. It showed the fifth record of the old cluster and then the sixth of the new one.

## Cause

It resumed at a bare offset.

## Fix

It resumes at `OFFSET@HISTORY`, and shows the error.

## Tests

`BrowserTest`; `leads/status_page_goes_silent.py`.

## Cost

None.
