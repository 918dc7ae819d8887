#!/usr/bin/env bash
# Runs a command with the Spin model checker on PATH. conda-forge's `spin` is another program, so a missing
# Spin comes from the Debian or Ubuntu package.
set -euo pipefail

if [[ $(spin -V 2> /dev/null) != "Spin Version"* ]]; then
  PATH=$("$(dirname "$0")/unpack_debian_package.sh" spin):$PATH
fi
exec "$@"
