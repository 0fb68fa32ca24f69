# A delete by prefix could delete a stream that it had not listed

The design review found it by reading. A listed stream expires, and its name is used again, before the delete reaches it. With the command, that time includes the wait for the user's confirmation.

## Cause

`DELETE` had only the name.

## Fix

It also has the listed next offset, and spares a stream whose start offset has reached that. The gateway checks this, and from format level 2 the leader checks it again. At level 1, an expiry and a new use between the gateway's two messages would still go unnoticed.

## Tests

`PrefixSnapshotTest.deleteSparesAListedNameThatHasExpiredAndIsUsedAgain`, at both levels.

## Cost

One new message, `DELETE_LISTED`.
