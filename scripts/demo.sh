#!/usr/bin/env bash
# Runs the main job on a local cluster and a generated graph, and prints each command before its output.
set -euo pipefail

PATH=$PWD/build/release/bin:$PATH
rm -rf build/demo
mkdir -p build/demo
cd build/demo

run_step() {
  printf '\n# %s\n$ %s\n' "$1" "${*:2}"
  "${@:2}"
}

run_step "Generate 1,000,000 transfers between 100,000 accounts." \
  roundtrip generate transfers --vertices 100000 --edges 1000000

trap 'roundtrip cluster stop --data-dir cluster > /dev/null' EXIT
run_step "Start four node processes and a three-member etcd." \
  roundtrip cluster start --data-dir cluster --nodes 4
run_step "List every cycle of up to six accounts, with the graph split into two partitions." \
  roundtrip submit transfers --job demo --max-length 6 --partitions 2 --wait --data-dir cluster
run_step "Read some of the cycles." \
  roundtrip cycles demo --limit 5 --data-dir cluster
run_step "Look up the strongly connected components of two accounts." \
  roundtrip component demo 42 4711 --data-dir cluster
run_step "Decode the stored result, and check its checksums, counts and digest." \
  roundtrip verify demo --data-dir cluster

cat << 'END'

The cluster stops now, and keeps its data. To explore the result:
  build/release/bin/roundtrip cluster start --data-dir build/demo/cluster
  build/release/bin/roundtrip cycles demo --account 42 --data-dir build/demo/cluster
  build/release/bin/roundtrip cluster stop --data-dir build/demo/cluster
END
