#!/usr/bin/env bash
# usage: unpack_debian_package.sh PACKAGE
# Unpacks a Debian or Ubuntu package into the build directory, once, and prints the directory of its programs.
set -euo pipefail

package=$1
directory=$PWD/build/$package
if [ ! -d "$directory/usr/bin" ]; then
  if ! command -v apt-get > /dev/null; then
    echo "install your distribution's package \`$package\`" >&2
    exit 1
  fi
  mkdir -p "$directory/lists/partial"
  # Private package lists need no root privileges and leave the system unchanged.
  options=(-qq -o "Dir::State::Lists=$directory/lists" -o "Dir::Cache=$directory" -o "APT::Sandbox::User=$(id -un)")
  (cd "$directory" && apt-get "${options[@]}" update && apt-get "${options[@]}" download "$package") >&2
  dpkg-deb --extract "$directory/$package"_*.deb "$directory"
  rm -r "$directory/lists"
fi
echo "$directory/usr/bin"
