# A restart freed a full quota, and an outage filled an empty one

The tester of the operator's tools (OP3) found that a node which restarted while the controller had no leader admitted 21 MB past a full quota of 2 MB. A later tester of those tools (OT3) found that after a change of the controller's leader in a partial outage, a tenant that stored nothing was refused once its traffic had reached its limit.

## Cause

Both the nodes' flag and the leader's total existed only in memory, and started as "empty". To make up for that, an incomplete measurement could only raise the total, while every admitted byte was added to it.

## Fix

From format level 2, the leader commits the prefixes of the full quotas with the retention policy, at most once per round and without a new version of the policy. Accounts and ledgers start from them. A changed quota stays full unless its stored limit rises.

An incomplete measurement now attributes the rest of the last total to the missing partitions. That part can only shrink, so trims in the other partitions count at once.

Two other fixes were considered. Refusing every write until the first complete measurement would stop all tenants with a quota for the whole outage of one partition. A file on each node would leave a replaced disk and a new leader without the state.

## Tests

`QuotaTest.quotaStaysFullThroughARestartOfAllNodesAndAChangeOfItsRate` and `trimsFreeAQuotaWhileAnotherPartitionIsUnavailable`; `operator/restart_frees_quota.py` and `operator/outage_fills_empty_quota.py`.

## Cost

A quota that alternates between full and free causes one change of the metadata per round, which is about every 2 s. A quota that filled within the last round before a crash can be forgotten until the next measurement. At level 1 a restart still forgets it.
