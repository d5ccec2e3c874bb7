#!/bin/bash
# Usage: check_layers.sh DIRECTORY LAYER...
# Fails if a subdirectory of DIRECTORY is no LAYER, or includes a header of a later one.
set -euo pipefail
directory=$1
shift
status=0
for path in "$directory"/*/; do
  if [[ " $* " != *" $(basename "$path") "* ]]; then
    echo "$path is not among the layers"
    status=1
  fi
done
while [[ $# -gt 1 ]]; do
  layer=$1
  shift
  later_layers=$(IFS='|' && echo "$*")
  if grep -rE "^#include \"$(basename "$directory")/($later_layers)/" "$directory/$layer"; then
    echo "layer $layer includes a later one"
    status=1
  fi
done
exit $status
