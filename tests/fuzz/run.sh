#!/usr/bin/env bash
# Builds one fuzzer with Clang, libFuzzer, ASan and UBSan, and runs it. The corpus and the inputs that cause a
# finding are kept in build/fuzz.
#
# usage: ./dev exec tests/fuzz/run.sh NAME [SECONDS [LIBFUZZER_OPTION...]]
set -euo pipefail

name=${1:?name a fuzzer, such as frame for frame_fuzzer.cc}
seconds=${2:-600}
flags="-g1 -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all"

[ -f build/fuzz/build.ninja ] || cmake --preset asan -B build/fuzz -DROUNDTRIP_FUZZ=ON \
  -DCMAKE_CXX_COMPILER=clang++-22 -DCMAKE_CXX_FLAGS="$flags" > /dev/null
ninja -C build/fuzz -j "$ROUNDTRIP_JOBS" "${name}_fuzzer"
mkdir -p "build/fuzz/corpus/$name"
exec "build/fuzz/bin/${name}_fuzzer" "build/fuzz/corpus/$name" -max_total_time="$seconds" -timeout=10 \
  -use_value_profile=1 -artifact_prefix="build/fuzz/$name-" "${@:3}"
