#!/usr/bin/env bash
# Checks each model exhaustively with Spin, and checks that each of its planted bugs violates an assertion.
# Needs `spin` on PATH and a C compiler in $CC. Scratch files go under build/model.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
output_directory=$model_directory/../../build/model
compiler=${CC:-gcc}

# check_variant MODEL VARIANT, where VARIANT is CORRECT, a BUG_ macro or a KNOWN_VIOLATION_ macro. The last admits
# a scenario in which the product's own rule violates an assertion.
check_variant() {
  local model=$1 variant=$2
  local directory=$output_directory/$model-$variant
  rm -rf "$directory" && mkdir -p "$directory" && cd "$directory"
  cp "$model_directory/$model.pml" .
  spin "-P$compiler -E -x c -D$variant" -a "$model.pml" > spin.log
  # The compilation and the hash table's allocation dominate the time of a small model.
  local optimization=-O2 hash_bit_count=24
  if grep -q '^#define HAS_FEW_STATES' "$model.pml"; then optimization=-O0 hash_bit_count=20; fi
  "$compiler" "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  ./pan -m1000000 "-w$hash_bit_count" > pan.log || true
  if [[ $variant == CORRECT ]]; then
    # A search that hit the depth or memory limit also reports no errors.
    grep -q 'errors: 0' pan.log && ! grep -qE 'too small|not completed|MEMLIM' pan.log &&
      echo "$model: no violation in $(awk '/states, stored/ { print $1 }' pan.log) states" && return
  else
    grep -q 'assertion violated' pan.log && ! grep -q 'invalid array index' pan.log &&
      echo "$model: $variant is caught" && return
  fi
  echo "$model: unexpected result for $variant; see $directory/pan.log" >&2
  return 1
}

process_ids=()
for path in "$model_directory"/*.pml; do
  for variant in CORRECT $(grep -oE '(BUG|KNOWN_VIOLATION)_[A-Z_]+' "$path" | sort -u); do
    check_variant "$(basename "$path" .pml)" "$variant" &
    process_ids+=($!)
  done
done
status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || status=1
done
exit "$status"
