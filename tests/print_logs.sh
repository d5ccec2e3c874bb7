#!/bin/bash
# usage: print_logs.sh DIRECTORY
# Prints the end of each log below DIRECTORY, because CI keeps only the output of a failed test.
# Each line begins with "| ", by which scripts/summarize_tests.py omits it from the summary.
set -euo pipefail

# ctest truncates a failed test's output at 300 KiB.
readonly MAX_TOTAL_BYTES=200000
readonly MAX_FILE_BYTES=10000

mapfile -d '' paths < <(
  find "$1" -xtype f -size +0 \( -name '*.log' -o -name '*.out' -o -name '*.err' \) -print0 |
    sort -z)
for path in "${paths[@]}"; do
  byte_count=$((MAX_TOTAL_BYTES / ${#paths[@]}))
  tail --verbose --bytes "$((byte_count < MAX_FILE_BYTES ? byte_count : MAX_FILE_BYTES))" "$path" ||
    true
  echo
done | tr -cd '[:print:]\n' | sed 's/^/| /'
