#!/usr/bin/env bash
# Builds the fuzzers with ASan and UBSan, and runs them concurrently under time and memory limits.
# Arguments are libFuzzer flags, such as -max_total_time=600. The default is a short seeded run.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
(($# > 0)) || set -- -seed=1 -runs=20000

cmake -S . -B build/fuzz -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++-22 \
  -DCMAKE_CXX_FLAGS_RELEASE="-O1 -g1 -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all" \
  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DTIDEPOOL_BUILD_TESTS=ON >/dev/null
ninja -C build/fuzz --quiet fuzzers
cd build/fuzz

process_ids=()
for fuzzer in bin/*_fuzzer; do
  name=${fuzzer#bin/}
  mkdir -p "corpus/$name"
  if "$fuzzer" -timeout=20 -rss_limit_mb=1536 -malloc_limit_mb=80 -max_len=4096 "$@" \
    "corpus/$name" &>"$name.log"; then
    echo "$name: $(grep DONE "$name.log")"
  else
    tail -n 50 "$name.log"
    false
  fi &
  process_ids+=($!)
done
status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
exit $status
