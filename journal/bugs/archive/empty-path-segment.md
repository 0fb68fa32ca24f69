# With `//` in the URL, deleted records stayed in the store

The tester of outside services (OU12) found it with SeaweedFS.

## Cause

The store normalized keys but not the prefix of a listing, and a sweep took an empty listing as the truth.

## Fix

`S3Store` refuses empty, `.` and `..` segments. A replica's first sweep asks for the references even if the listing is empty, and reports those that it lacks.

## Tests

`RequestFaultTest.pathThatAServerMayNormalizeIsRefused` and `outside/empty_path_segment_stops_sweeps.py`.

## Cost

A node with such a URL does not start until it is corrected.
