# shellcheck shell=bash
# Sourced by bin/tandem.

# Prints the memory limits, one per line, of the control groups that the file $1 lists and of their
# ancestors. $2 is the mount point of the groups. Versions 1 and 2 are both read.
list_cgroup_limits() {
  local controllers group root_directory file_name
  [ -r "$1" ] || return 0
  while IFS=: read -r _ controllers group; do
    case ",$controllers," in
      ,,) root_directory=$2 file_name=memory.max ;;
      *,memory,*) root_directory=$2/memory file_name=memory.limit_in_bytes ;;
      *) continue ;;
    esac
    # A container may have only its own group mounted, at the root.
    group=${group%/}/
    while [[ $group == */* ]]; do
      group=${group%/*}
      grep -sx '[0-9]\+' "$root_directory$group/$file_name" || true
    done
  done <"$1"
}
