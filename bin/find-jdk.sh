# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME for a JDK 25 or later, or exits.

is_supported_jdk() {
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  local major_version
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major_version:-0}" -ge 25 ]
}

find_jdk() {
  local path_jdk="" candidate
  if command -v java >/dev/null; then
    path_jdk=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_jdk" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_jdk); then
  echo "tandem: JDK 25 or later was not found in JAVA_HOME, PATH or /usr/lib/jvm." >&2
  echo "Install one (for example Temurin 25 from https://adoptium.net) and set JAVA_HOME." >&2
  exit 1
fi
export JAVA_HOME
