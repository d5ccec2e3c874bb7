#!/bin/bash
# Usage: check.sh MODEL SCENARIO SEARCH...
# Builds the verifier for one scenario of MODEL.pml and runs each SEARCH:
#   NO_FAULT        An exhaustive search must find no violation.
#   NAME=PROPERTY   With the switch FAULT_<NAME> on, the first violation must be of PROPERTY.
# CPPFLAGS overrides bounds, such as -DMAX_ELECTIONS=4. MEMORY_LIMIT_MB defaults to 4096.
set -euo pipefail

if [[ $# -lt 3 ]]; then
  echo "usage: $0 MODEL SCENARIO {NO_FAULT | NAME=PROPERTY}..." >&2
  exit 2
fi
model_directory=$(dirname "$(realpath "$0")")
readonly model=$1 scenario=$2
shift 2

declare -A fault_indexes=([NO_FAULT]=0)
read -ra definitions <<<"-DSCENARIO_$scenario ${CPPFLAGS:-}"
while read -r switch; do
  index=${#fault_indexes[@]}
  fault_indexes[${switch#FAULT_}]=$index
  definitions+=("-D$switch=(fault_index == $index)")
done < <(grep -rhoE --include='*.pml' '\bFAULT_[A-Z_]+' "$model_directory" | sort -u)

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

cc -E -P -x c "${definitions[@]}" -o model.pml "$model_directory/$model.pml"
# -o2 keeps write-only variables in the state vector, which a progress check saves and restores.
spin -o2 -a model.pml
cc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -DNOBOUNDCHECK \
  "-DMEMLIM=${MEMORY_LIMIT_MB:-4096}" -o pan pan.c

# Searches with the fault $1. Succeeds if the property $2 is violated, or none if $2 is empty.
run_search() {
  local -x MODEL_FAULT_INDEX=${fault_indexes[$1]:?no model has this fault switch}
  # A search for a safety violation must not end at the stall that often precedes it.
  local -x MODEL_CHECKS_PROGRESS=0
  if [[ -z $2 || $2 == can_continue* ]]; then
    MODEL_CHECKS_PROGRESS=1
  fi
  rm -f model.pml.trail
  # -E: every run ends when its bounds are exhausted, which is not a deadlock.
  ./pan -m10000 -w24 -n -E | tee result.txt
  if [[ -f model.pml.trail ]]; then
    echo "Counterexample:"
    ./pan -S -n | sed -n '1,/assertion violated/p'
  fi
  if [[ -n $2 ]]; then
    grep -q "assertion violated $2 " result.txt
  else
    grep -q 'errors: 0$' result.txt &&
      ! grep -Eq 'Search not completed|depth too small|out of memory|MEMLIM bound' result.txt
  fi
}

exit_status=0
for search in "$@"; do
  IFS='=' read -r fault property <<<"$search"
  if run_search "$fault" "$property"; then
    echo "PASSED: $scenario $search"
  else
    echo "FAILED: $scenario $search"
    exit_status=1
  fi
done
exit "$exit_status"
