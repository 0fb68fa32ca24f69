# shellcheck shell=bash
# Sourced by the scripts in this directory. Makes python3 an interpreter that has the tools of
# clients/python/requirements-dev.txt: the one in PATH, or else one in the directory .python-tools.

has_python_tools() {
  command -v ruff >/dev/null && python3 -c '
import sys, hatchling, mypy, pytest, pytest_asyncio, pytest_timeout
__import__("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")
sys.exit(sys.version_info < (3, 11))' 2>/dev/null
}

# Installs the requirements file $2 into the new environment $1.
create_python_environment() {
  rm -rf "$1"
  if command -v micromamba >/dev/null; then
    # The oldest supported Python shows any use of a newer feature.
    # shellcheck disable=SC2046 # Each line is one argument.
    micromamba create --quiet --yes --prefix "$1" --channel conda-forge python=3.11 $(<"$2")
  elif python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null; then
    python3 -m venv "$1" && "$1/bin/python3" -m pip install --quiet --requirement "$2"
  else
    echo "tandem: neither Python 3.11 or later nor micromamba was found in PATH." >&2
    return 1
  fi
}

# Selects the tools for the project directory $1, or exits.
find_python_tools() {
  local environment=$1/.python-tools requirements=$1/clients/python/requirements-dev.txt
  has_python_tools && return
  if ! cmp --silent "$requirements" "$environment/requirements.txt" ||
    ! PATH=$environment/bin:$PATH has_python_tools; then
    echo "tandem: installing the Python tools in $environment" >&2
    if ! create_python_environment "$environment" "$requirements" >&2; then
      echo "tandem: cannot install the tools of $requirements" >&2
      exit 1
    fi
    cp "$requirements" "$environment/requirements.txt"
  fi
  PATH=$environment/bin:$PATH
}
