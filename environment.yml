# The pinned build, test and lint environment. `./dev` installs it.
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Toolchain
  - gxx_linux-64=14.4
  - sysroot_linux-64=2.28
  - cmake=4.4
  - ninja=1.13
  - patchelf=0.19
  - ccache=4.14
  - mold=2.40
  - pkg-config=0.29
  # Libraries
  - libarrow=25.0
  - libparquet=25.0
  - libboost-headers=1.91
  - openssl=3.6
  - libprotobuf=7.35
  - libhwy=1.4
  - zstd=1.5
  - lz4-c=1.10
  - xxhash=0.8
  - cli11=2.7
  - spdlog=1.17
  - fmt=12.1
  - nlohmann_json=3.12
  - prometheus-cpp=1.3
  - indicators=2.3
  - etcd=3.4.16
  # Tests, benchmarks and linters
  - gtest=1.17
  - gmock=1.17
  - python=3.13
  - pytest=9.1
  - pytest-xdist=3.8
  - networkx=3.7
  - python-igraph=1.0
  - pyarrow=25.0
  - python-duckdb=1.5
  - ruff=0.16
  - mypy=1.20
  - clang-tools=22
  - clang-22
  - seaweedfs=4.18
