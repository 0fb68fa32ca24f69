#!/usr/bin/env bash
# Usage: start-node.sh CLUSTER_ID_FILE. Runs the node of one pod. CLUSTER_ID_FILE must outlast a
# restart of the container. SERVER_JAVA_OPTS has JVM options that the pod's other commands must not get.
set -euo pipefail
cluster_id_file=$1

log_errors() {
  sed "s|^|tandem: cannot get the cluster id from $1: |" >&2
}

# Prints the cluster id of the node at address $1, "null" if it has none, or nothing without an answer.
get_cluster_id() {
  TANDEM_JAVA_OPTS="" tandem status --json --timeout 3s --servers "$1" 2> >(log_errors "$1") |
    sed -nE 's/.*"cluster_id":"?([-0-9a-f]+|null)"?,.*/\1/p' || true
}

# Prints the cluster id of the first member in TANDEM_JOIN, or nothing.
find_cluster_id() {
  local address cluster_id
  for address in ${TANDEM_JOIN//,/ }; do
    cluster_id=$(get_cluster_id "$address")
    if [ "${cluster_id:-null}" != null ]; then
      echo "$cluster_id"
      return
    fi
  done
}

# A node with an empty volume takes part in "cluster init" only without cluster-id, and joins an
# existing cluster only with it. This restarts such a node with the id once a cluster exists.
wait_until_member() {
  local cluster_id=""
  while sleep 2; do
    case $(get_cluster_id "$TANDEM_ADVERTISE") in
      "") ;;
      null)
        # The id is from the previous iteration, so a founder has had time to store it.
        if [ -n "$cluster_id" ]; then
          echo "tandem: the volume is empty; restarting to join cluster $cluster_id" >&2
          echo "$cluster_id" >"$cluster_id_file"
          kill -TERM $$
          return
        fi
        cluster_id=$(find_cluster_id)
        ;;
      *) return ;;
    esac
  done
}

# The downward API gives an empty value for a missing label.
[ -n "${TANDEM_ZONE:-}" ] || unset TANDEM_ZONE
if [ -z "${TANDEM_CLUSTER_ID:-}" ]; then
  if [ -s "$cluster_id_file" ]; then
    TANDEM_CLUSTER_ID=$(<"$cluster_id_file")
    export TANDEM_CLUSTER_ID
  else
    wait_until_member &
  fi
fi
export TANDEM_JAVA_OPTS="${TANDEM_JAVA_OPTS:-} ${SERVER_JAVA_OPTS:-}"
exec tandem server
