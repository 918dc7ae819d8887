#!/usr/bin/env bash
# Runs a plain and a time-ordered job on a local cluster, and prints each command before its output.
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

run_step "Generate 2,000,000 payments with times and amounts, among them four planted rings." \
  roundtrip generate payments --payments 2000000
run_step "List the rings in which each payment follows within a day, and keeps 90 to 100% of the amount." \
  roundtrip submit payments --job rings --time-ordered --id-column id --min-length 3 --max-length 10 \
  --max-hop-gap 86400 --min-hop-ratio 0.9 --max-hop-ratio 1 --partitions 2 --wait --data-dir cluster

cat << 'END'

The cluster stops after the next step, and keeps its data. To explore the results:
  build/release/bin/roundtrip cluster start --data-dir build/demo/cluster
  build/release/bin/roundtrip cycles demo --account 42 --data-dir build/demo/cluster
  build/release/bin/roundtrip cluster stop --data-dir build/demo/cluster
END

run_step "Read one ring with its transfers." \
  roundtrip cycles rings --transfers --limit 1 --data-dir cluster
