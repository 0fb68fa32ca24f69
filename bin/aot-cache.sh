# shellcheck shell=bash
# Creates the AOT cache, with which client commands start faster.

# Prints the class path of the build in $1 with version $2. An archive that is unpacked over an
# earlier one leaves that one's jars, so the jars of $2 and the dependencies that they list come first.
get_class_path() {
  echo "$1/lib/tandem-cli-$2.jar:$1/lib/tandem-bench-$2.jar:$1/lib/tandem-testkit-$2.jar:$1/lib/*"
}

# Records the classes that client commands load, for the build in $1 with version $2.
# A failure only costs speed.
create_aot_cache() {
  LC_ALL=C.UTF-8 "$JAVA_HOME/bin/java" "@$1/client-jvm.options" -XX:+UseSerialGC -Xmx1g \
    "-XX:AOTCacheOutput=$1/client-$2.aot" -cp "$(get_class_path "$1" "$2")" io.tandemlog.cli.AotTraining \
    </dev/null >/dev/null 2>&1 || echo "tandem: cannot create the AOT cache; commands start slowly" >&2
}

# Creates the AOT cache of the unpacked archive in $1, once. The cache is specific to the JDK, so the
# archive cannot contain it. Runs in a subshell.
create_archive_aot_cache() (
  # Other users of the installation read the cache, whatever the caller's umask is.
  umask 022
  exec 9<"$1/lib"
  if flock --nonblock 9 && [ ! -e "$1/client-$2.aot" ]; then
    echo "tandem: creating the AOT cache, once" >&2
    create_aot_cache "$1" "$2"
    touch "$1/client-$2.aot"
  fi
)
