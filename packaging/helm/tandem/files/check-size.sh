#!/usr/bin/env bash
# Usage: check-size.sh RELEASE NODE_DOMAIN NODE_COUNT. Fails if a StatefulSet of NODE_COUNT pods would
# lack a member of the cluster.
set -euo pipefail
release=$1 node_domain=$2 node_count=$3

status=$(tandem status --json --timeout 10s) || true
if [[ $status != *'"cluster_id":"'* ]]; then
  # A change that deletes no pod must pass, because it may be the one that repairs the cluster.
  if getent hosts "$release-$node_count.$node_domain" >/dev/null; then
    echo "tandem: nodeCount $node_count would delete the pod $release-$node_count, and no member answers whether it was removed" >&2
    exit 1
  fi
  exit 0
fi
exit_code=0
while read -r ordinal; do
  if [ "$ordinal" -ge "$node_count" ]; then
    echo "tandem: nodeCount $node_count would delete a member; first run: tandem node remove $release-$ordinal.$node_domain:7400" >&2
    exit_code=1
  fi
done < <(grep -oP "\"address\":\"\Q$release\E-\K[0-9]+(?=\.)" <<<"$status" | sort -nu)
exit "$exit_code"
