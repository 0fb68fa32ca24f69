# A failed refresh of the credentials stopped every node

The tester of outside services (OU1) found it with `credential_process`, and also that web identities were ignored (OU11).

## Cause

`S3Store` caught only two types of exception, and the SDK's providers throw others. The module `sts` was not a dependency.

## Fix

`RequestRunner` turns every runtime exception of a request into `ObjectStoreException`, for all three clients. The module is a dependency.

## Tests

`RequestFaultTest`, `outside/credential_refresh_exit.py` and `outside/web_identity_is_ignored.py`.

## Cost

One more library.
