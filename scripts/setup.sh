# shellcheck shell=bash
# Functions shared by the scripts, which source this file from the repository root.

# Installs the Debian packages in scripts/packages.txt that are missing.
install_missing_packages() {
  local package missing=() command_prefix=()
  while read -r package || [[ -n $package ]]; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}\n' "$package" 2>/dev/null) != installed* ]]; then
      missing+=("$package")
    fi
  done <scripts/packages.txt
  if ((${#missing[@]} == 0)); then
    return
  fi
  echo "Installing Debian packages: ${missing[*]}"
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "sudo is not available. As root, run: apt-get install ${missing[*]}" >&2
      return 1
    fi
    command_prefix=(sudo)
  fi
  "${command_prefix[@]}" apt-get update -qq
  "${command_prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq \
    --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}"
}

# configure_build DIRECTORY [CMAKE_OPTION...]
configure_build() {
  # With relative paths in the cache's keys, clones share their objects.
  cmake -S . -B "$1" -G Ninja --log-level=WARNING \
    -DCMAKE_CXX_COMPILER_LAUNCHER="env;CCACHE_BASEDIR=$PWD;CCACHE_NOHASHDIR=1;ccache" \
    -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold "${@:2}"
}

# build_targets DIRECTORY [TARGET...]
build_targets() {
  ninja -C "$1" -j "$(nproc)" "${@:2}"
}
