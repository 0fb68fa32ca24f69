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

# Prints the memory in MiB from which the JVM derives its heap: the last -XX:MaxRAM of the options
# $1, or else the least of the machine's memory and the control groups' limits. $2 and $3 are the
# mount points of proc and of the groups.
get_memory_mebibytes() {
  local -A unit_shifts=([b]=0 [k]=10 [m]=20 [g]=30 [t]=40)
  local memory_bytes limit_bytes unit total_kibibytes
  if [[ "$1" =~ .*-XX:MaxRAM=([0-9]+)([kKmMgGtT]?) ]]; then
    unit=${BASH_REMATCH[2]:-b}
    memory_bytes=$((10#${BASH_REMATCH[1]} << ${unit_shifts[${unit,}]}))
  else
    # A service can be denied /proc/meminfo, and then counts as a large machine.
    total_kibibytes=$(sed -n 's/^MemTotal: *\([0-9]*\) kB$/\1/p' "$2/meminfo" 2>/dev/null) || true
    memory_bytes=$((${total_kibibytes:-1 << 40} << 10))
    for limit_bytes in $(list_cgroup_limits "$2/self/cgroup" "$3"); do
      # Version 1 can state no limit as 2^64 - 1, which is negative here.
      memory_bytes=$((limit_bytes > 0 && limit_bytes < memory_bytes ? limit_bytes : memory_bytes))
    done
  fi
  echo $((memory_bytes >> 20))
}

# Appends the limits for the heap and for direct memory of a node of $1 MiB to jvm_options. From
# 1 GiB up, those of server-jvm.options fit. See journal/decisions/launcher.md.
append_size_options() {
  local memory_mebibytes=$1 heap_percent=25 direct_mebibytes=160
  if ((memory_mebibytes >= 1024)); then
    return
  elif ((memory_mebibytes > 512)); then
    # The JVM and the log's buffer take 218 MiB. Each MiB of heap takes 9/4 MiB with its direct
    # memory, its share of the store and the collector's tables.
    heap_percent=$((100 * (memory_mebibytes - 218) * 4 / 9 / memory_mebibytes))
  elif ((memory_mebibytes <= 384)); then
    direct_mebibytes=$((memory_mebibytes <= 256 ? 80 : 140))
  fi
  jvm_options+=("-XX:MinRAMPercentage=$heap_percent" "-XX:MaxRAMPercentage=$heap_percent")
  # By default, direct memory has the heap's limit.
  if ((memory_mebibytes * heap_percent / 100 < direct_mebibytes)); then
    jvm_options+=("-XX:MaxDirectMemorySize=${direct_mebibytes}m")
  fi
}
