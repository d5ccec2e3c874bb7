#!/bin/bash
# Usage: check.sh [FAULT]. Searches replication.pml exhaustively. Without FAULT there must be no
# violation; with the name of one of the model's FAULT_* macros there must be one.
set -euo pipefail

model=$(dirname "$(realpath "$0")")/replication.pml
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

spin ${1:+"-D$1"} -a "$model"
cc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DNOBOUNDCHECK -o pan pan.c
./pan -m10000 -w25 -n | tee result.txt

if [[ $# -gt 0 ]]; then
  grep -q 'assertion violated' result.txt
else
  grep -q 'errors: 0$' result.txt
  if grep -Eq 'Search not completed|depth too small|out of memory' result.txt; then
    exit 1
  fi
fi
