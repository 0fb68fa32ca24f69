# Running on Kubernetes

## The problem

A trial that imitated pods with processes found three obstacles. A rollout that emptied `continuity-dir` and waited for `/ready` stopped commits for 5 to 13 s.
The documented remedies, a mount of the host's `/dev/shm` and a token for `status`, are not available to a restricted pod or to a probe.
An empty node needs `cluster-id` to join, but must not have it during `init`, and all pods of a StatefulSet share one template.

## The cluster id

| Option | Result |
|---|---|
| The operator copies the id into the values | It is safe, but the step is easy to forget, and that shows only when a volume is lost. It stays as the value `clusterId`. |
| The Job of `init` writes a ConfigMap | It needs rights on the Kubernetes API, and cannot be tested with processes. |
| Each pod asks its peers before it starts | No peer answers at the first start, so the question needs a timeout. A node that timed out while its peers were down would wait for ever. |
| **The node starts, and a background task asks until a cluster exists** | It needs no timeout. An empty node restarts its container once, about 5 s after its first start. |

Inferring the id is safe here because the chart derives the join list from the release's name, and TLS confirms those names. The id is stored in the pod's
temporary directory and not on the volume, where it would contradict a later `disk set-cluster`.
Only `helm install` runs `init`, so the loss of all volumes never gives an empty cluster silently.

## Probes

`/live` first waited for the control plane's event loop. That was wrong: a repair of the store stops the loops while HTTP runs, so the kubelet could have killed each long repair.
It now shows only that HTTP answers. The node already exits when an invariant breaks.

The first chart had `minReadySeconds`, to let DNS caches expire. Some Kubernetes versions ignore it for parallel StatefulSets, so the chart lowers the JVM's DNS cache time instead.

## Measurements

`packaging/chart-test/run` ran three nodes with TLS and about 170 commits a second, on a busy shared machine. Each figure is the slowest commit of one run's two rollouts and its replaced volume.

| Readiness probe | With the preStop delay of 5 s | Without it |
|---|---|---|
| `/rejoined` | 0.10, 0.41 s | 0.54, 0.14, 0.10 s |
| `/ready` | 0.22 s | 0.40, 0.18 s |
| `/live` | Not run | Commits stopped in both runs |

The delay was suspected of hiding an early probe, so the test omits it. That guess was wrong: the original stall with `/ready` does not appear with this build, six partitions and so little data.
The test therefore detects a probe that is far too early, but does not show that `/rejoined` is better than `/ready`. The slowest commit during a backup took 0.13 to 0.63 s.

The test does not imitate a DNS server's cache, or an old address that drops packets: its old addresses refuse connections.

In 4 of 10 runs the first `init` printed "already exists". The cluster was correct, so the client had probably repeated the command. The cause was not found.

## arm64

A Maven profile selects the native libraries. RocksDB has its arm64 library only in the jar for all platforms, so that archive has 141 MB.
The four native libraries were checked to be AArch64 ELF files. No JDK for arm64 was available, so the archive has not run.
