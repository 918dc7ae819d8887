#!/usr/bin/env bash
# Runs a command with the Spin model checker on PATH. conda-forge's `spin` is another program, so a missing
# Spin comes from the Debian or Ubuntu package, unpacked into the build directory.
set -euo pipefail

directory=$PWD/build/spin
PATH=$directory/usr/bin:$PATH
if [[ $(spin -V 2> /dev/null) != "Spin Version"* ]]; then
  if ! command -v apt-get > /dev/null; then
    echo "the model check needs Spin: install your distribution's package \`spin\`" >&2
    exit 1
  fi
  mkdir -p "$directory/lists/partial"
  # Private package lists need no root privileges and leave the system unchanged.
  options=(-qq -o "Dir::State::Lists=$directory/lists" -o "Dir::Cache=$directory" -o "APT::Sandbox::User=$(id -un)")
  (cd "$directory" && apt-get "${options[@]}" update && apt-get "${options[@]}" download spin)
  dpkg-deb --extract "$directory"/spin_*.deb "$directory"
  rm -r "$directory/lists"
fi
exec "$@"
