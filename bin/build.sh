# shellcheck shell=bash
# Sourced by bin/tandem. A build is the immutable directory .build/HASH, named after the content of
# its sources, so a copy of the project stays fresh and running processes keep their jars.
source "$(dirname "${BASH_SOURCE[0]}")/aot-cache.sh"

# Prints the build's input files, relative to the current directory and separated by NUL.
list_sources() {
  find pom.xml examples/pom.xml ./*/*/pom.xml examples/src/main ./*/*/src/main .mvn \
    bin/build.sh bin/aot-cache.sh -type f -print0 | LC_ALL=C sort -z
}

# Prints a hash of the names and contents of the sources in the project directory $1.
hash_sources() {
  local digest
  digest=$(cd "$1" && list_sources | xargs -0 cksum | sha256sum)
  echo "${digest:0:16}"
}

# Prints the commit of the checkout in directory $1, followed by "-dirty" if tracked files differ.
get_commit() {
  git --git-dir="$1/.git" --work-tree="$1" describe --always --dirty --abbrev=12 --exclude='*' 2>/dev/null || echo unknown
}

# Deletes the builds in $1 other than the two newest and those that a running process uses.
delete_unused_builds() {
  local build_name
  # shellcheck disable=SC2012 # The names are hexadecimal.
  for build_name in $(ls -t "$1" | tail -n +3); do
    if ! grep -qsF -f <(echo "/.build/$build_name/") /proc/[0-9]*/cmdline; then
      rm -rf "${1:?}/$build_name"
    fi
  done
}

# Builds the project in directory $1, and prints the build's directory. Runs in a subshell.
build_project() (
  set -e
  builds_directory=$1/.build
  mkdir -p "$builds_directory"
  exec 9>"$builds_directory/.lock"
  if ! flock --nonblock 9; then
    echo "tandem: waiting for another build" >&2
    flock 9
  fi

  # A private copy is independent of concurrent edits and of other Maven runs in the project.
  work_directory=$builds_directory/.work
  rm -rf "$work_directory"
  mkdir "$work_directory"
  trap 'rm -rf "$work_directory"' EXIT
  (cd "$1" && list_sources | xargs -0 cp --parents --target-directory="$work_directory")
  build_directory=$builds_directory/$(hash_sources "$work_directory")

  if [ ! -d "$build_directory" ]; then
    # With bin/ on the PATH, "mvn" would be the wrapper, which builds the project and not the copy.
    maven=$(type -aP mvn | while read -r file; do [ "$file" -ef "$1/bin/mvn" ] || echo "$file"; done | sed -n 1p) || true
    if [ -z "$maven" ]; then
      echo "tandem: the project must be built, but Maven (mvn) was not found in PATH." >&2
      exit 1
    fi
    echo "tandem: building" >&2
    cd "$work_directory"
    if ! MAVEN_OPTS="-XX:TieredStopAtLevel=1 -Djansi.noreset=true ${MAVEN_OPTS:-}" "$maven" --batch-mode \
      --quiet -Dstyle.color=never --threads 1C --projects :tandem-bench,:tandem-testkit --also-make -Dmaven.test.skip package </dev/null >&2; then
      echo "tandem: the build failed" >&2
      exit 1
    fi
    mkdir output
    mv benchmarks/bench/target/lib output
    mv benchmarks/bench/target/tandem-bench-*.jar tools/testkit/target/tandem-testkit-*.jar output/lib
    cp tools/cli/src/main/jvm/client-jvm.options output
    cp tools/local-cluster/src/main/resources/io/tandemlog/localcluster/server-jvm.options output
    sed -n 's|^  <version>\(.*\)</version>|\1|p' pom.xml >output/version
    create_aot_cache "$work_directory/output" "$(<output/version)"
    mv output "$build_directory"
    delete_unused_builds "$builds_directory"
    echo "tandem: built in $SECONDS s" >&2
  fi
  echo "$build_directory"
)
