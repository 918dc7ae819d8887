# shellcheck shell=bash
# Installs and activates the environment that environment.yml pins. ./dev sources this file.

cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/roundtrip
export ROUNDTRIP_ENVIRONMENT=${ROUNDTRIP_ENVIRONMENT:-$cache_directory/env}

micromamba_version=2.9.0-0
micromamba_releases=https://github.com/mamba-org/micromamba-releases/releases/download
# The largest translation units need about this much memory under a sanitizer.
compile_job_bytes=$((2 << 30))

# Prints the path of micromamba, mamba or conda, and downloads micromamba if PATH has none of them.
find_package_manager() {
  command -v micromamba || command -v mamba || command -v conda && return
  local path=$cache_directory/micromamba-$micromamba_version/micromamba
  local url=${ROUNDTRIP_MICROMAMBA_URL:-$micromamba_releases/$micromamba_version/micromamba-linux-64}
  if [ ! -x "$path" ]; then
    echo "downloading micromamba from $url" >&2
    if ! curl --fail --silent --show-error --location --create-dirs --output "$path.partial" "$url"; then
      echo "cannot download $url: put micromamba, mamba or conda on PATH, or set ROUNDTRIP_MICROMAMBA_URL" >&2
      return 1
    fi
    chmod +x "$path.partial" && mv "$path.partial" "$path"
  fi
  echo "$path"
}

# The environment keeps a copy of the environment.yml that was last installed in full.
is_environment_current() { cmp -s environment.yml "$ROUNDTRIP_ENVIRONMENT/installed.yml"; }

install_environment() {
  is_environment_current && return
  if [ "$(uname -sm)" != "Linux x86_64" ]; then
    echo "roundtrip builds on Linux x86_64, not on $(uname -sm)" >&2
    return 1
  fi
  mkdir -p "$(dirname "$ROUNDTRIP_ENVIRONMENT")"
  {
    flock 9
    is_environment_current && return
    local manager subcommand packages
    manager=$(find_package_manager)
    echo "installing environment.yml into $ROUNDTRIP_ENVIRONMENT (3 GB)" >&2
    [ -d "$ROUNDTRIP_ENVIRONMENT/conda-meta" ] && subcommand=install || subcommand=create
    # The three managers disagree about environment files, but accept the same command line.
    mapfile -t packages < <(sed -n '/^dependencies:/,$s/^ *- //p' environment.yml)
    "$manager" "$subcommand" --yes --quiet --prefix "$ROUNDTRIP_ENVIRONMENT" \
      --override-channels --channel conda-forge "${packages[@]}" >&2
    cp environment.yml "$ROUNDTRIP_ENVIRONMENT/installed.yml"
  } 9> "$ROUNDTRIP_ENVIRONMENT.lock"
}

# Prints the number of parallel jobs that the cores and the memory allow, within a container's limits.
count_parallel_jobs() {
  local core_count memory_bytes quota period limit
  core_count=$(nproc)
  memory_bytes=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE)))
  if read -r quota period 2> /dev/null < /sys/fs/cgroup/cpu.max && [ "$quota" != max ]; then
    limit=$(((quota + period - 1) / period))
    core_count=$((limit < core_count ? limit : core_count))
  fi
  if read -r limit 2> /dev/null < /sys/fs/cgroup/memory.max && [ "$limit" != max ]; then
    memory_bytes=$((limit < memory_bytes ? limit : memory_bytes))
  fi
  limit=$((memory_bytes > compile_job_bytes ? memory_bytes / compile_job_bytes : 1))
  echo $((limit < core_count ? limit : core_count))
}

activate_environment() {
  ROUNDTRIP_JOBS=${ROUNDTRIP_JOBS:-$(count_parallel_jobs)}
  export ROUNDTRIP_JOBS PATH=$ROUNDTRIP_ENVIRONMENT/bin:$PATH PYTHONNOUSERSITE=1
  export CC=x86_64-conda-linux-gnu-gcc CXX=x86_64-conda-linux-gnu-g++
  export PKG_CONFIG_PATH=$ROUNDTRIP_ENVIRONMENT/lib/pkgconfig CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
  # Without this, the S3 client of a test would ask a cloud provider's metadata service for credentials.
  export AWS_EC2_METADATA_DISABLED=true
  # The libraries are not instrumented, so their containers lack the annotations that this check needs.
  export ASAN_OPTIONS=detect_container_overflow=0:${ASAN_OPTIONS:-}
  export UBSAN_OPTIONS=print_stacktrace=1:${UBSAN_OPTIONS:-}
  export TSAN_OPTIONS="suppressions='$PWD/tests/tsan_suppressions.txt':halt_on_error=1:${TSAN_OPTIONS:-}"
}
