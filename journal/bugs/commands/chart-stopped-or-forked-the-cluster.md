# The Helm chart could stop a cluster, or form a second one

## Finding

The tester of outside services ran the real StatefulSet controller. An upgrade beside a failed pod stopped all commits (OU4), and a rollback created the Job of `init` again (OU14, KN23). By reading, that Job gave up early, and one hung backup Job suppressed all later ones. The tester of users' reports found that a JMX port in `javaOptions` kept an empty node from joining (RP4).

## Cause

With `Parallel`, a rolling update ignores unready pods with lower ordinals. A rollback applies the stored manifest, in which `IsInstall` was true. Every command in a pod got the server's JVM options.

## Fix

The update strategy is `OnDelete`, and `replace-pods` evicts pods with the approval of the budget and of `safe-to-stop`. The Job of `init` is deleted. A hook refuses a size that would delete a member. The server has its own variable for JVM options, and the backup Job has a deadline. See [the decision](../../decisions/stop-signals.md#the-chart).

The message "already exists" of the first `init` (KN62) was observed before commit 9f371418, which gave each command an id for this reason. `BootstrapTest` covers it.

## Test

On real processes and controllers: `outside/helm_upgrade_stops_cluster.py`, `outside/helm_life_cycle.py`, `outside/helm_rollback_runs_init.py` and `reports/chart_java_options_block_join.py`. The third first required the Job after an installation. It now searches every revision, its hooks and the output of `helm template` for the command.

## Cost

An installation and an upgrade each need one more command. With server-side apply, the first upgrade from the earlier chart needs a `kubectl patch`, because the API server keeps the defaulted `rollingUpdate`.
