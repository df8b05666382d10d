#!/bin/bash
# Builds the inputs of `wisp-lab delta` from the Go, Debian (bookworm), npm and conda-forge registries.
# Usage: make-delta-pairs.sh OUTPUT_DIRECTORY tuning|heldout [cxx|go|debian|conda|archives|weights|cuda|models|compressed]...
# Output: OUTPUT_DIRECTORY/SET/PAIR/{old,new}. The two sets share no software.
# Requires go, g++, g++-aarch64-linux-gnu, npm, micromamba, lz4 and rsync.
# Debian removes superseded versions, so its pinned versions need an update from time to time.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")")
pair_set=${2:?usage: $0 OUTPUT_DIRECTORY tuning|heldout [GROUP]...}
pairs_directory=$(realpath -m "$1")/$pair_set
shift 2
mkdir -p "$pairs_directory"
work_directory=$(mktemp -d "$pairs_directory.work.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
# shellcheck source=scripts/pair-functions.sh
source "$script_directory/pair-functions.sh"

case $pair_set in
tuning)
  cxx_package=googletest=1.12.1-0.2
  cxx_edited_file=usr/src/googletest/googletest/src/gtest.cc
  cxx_arguments=(-Iusr/src/googletest/google{test,mock}{,/include} usr/src/googletest/{googletest/src/gtest,googlemock/src/gmock}-all.cc)
  go_package=github.com/rclone/rclone
  declare -A go_version=([old]=v1.68.1 [new]=v1.68.2)
  declare -A debian_packages=(
    [old]="libssl3=3.0.20-1~deb12u2 openssl=3.0.20-1~deb12u2 libc6=2.36-9+deb12u14 python3.11-minimal=3.11.2-6+deb12u8 gstreamer1.0-plugins-good=1.22.0-5+deb12u3"
    [new]="libssl3=3.0.22-1~deb12u2 openssl=3.0.22-1~deb12u2 libc6=2.36-9+deb12u15 python3.11-minimal=3.11.2-6+deb12u9 gstreamer1.0-plugins-good=1.22.0-5+deb12u4")
  declare -A conda_packages=(
    [old]="numpy=2.2.5=py312h72c5963_0 scipy=1.15.1=py312h180e4f1_0 python=3.12.10=h9e4cc4f_0_cpython"
    [new]="numpy=2.2.6=py312h72c5963_0 scipy=1.15.2=py312ha707e6e_0 python=3.12.11=h9e4cc4f_0_cpython")
  declare -A jar_packages=([old]=libtomcat10-java=10.1.55-1~deb12u1 [new]=libtomcat10-java=10.1.60-1~deb12u1)
  declare -A wheel_packages=()
  declare -A npm_packages=([old]=typescript@5.6.2 [new]=typescript@5.6.3)
  cuda_updates=("nccl 2.26.2.1=ha44e49d_0 2.26.5.1=ha44e49d_0" "libcublas 12.9.0.13=h9ab20c4_0 12.9.1.4=h9ab20c4_0" "libcudnn 9.19.0.56=ha4b6413_0 9.20.0.48=ha4b6413_0"
    "libcurand 10.4.1.81 10.4.2.51" "libnpp 13.0.1.2 13.0.3.3")
  ;;
heldout)
  cxx_package=catch2=2.13.10-1
  cxx_edited_file=usr/include/catch2/catch.hpp
  cxx_arguments=(-DCATCH_CONFIG_RUNNER -DCATCH_CONFIG_ENABLE_BENCHMARKING -w -Wno-psabi -x c++ "$cxx_edited_file")
  go_package=github.com/nats-io/nats-server/v2
  declare -A go_version=([old]=v2.15.2 [new]=v2.15.3)
  declare -A debian_packages=(
    [old]="postgresql-client-15=15.18-0+deb12u1 libsystemd-shared=252.38-1~deb12u1 systemd=252.38-1~deb12u1 bind9-libs=1:9.18.49-1~deb12u1 libxml2=2.9.14+dfsg-1.3~deb12u4 openssh-client=1:9.2p1-2+deb12u9 libtiff6=4.5.0-6+deb12u4"
    [new]="postgresql-client-15=15.20-0+deb12u1 libsystemd-shared=252.39-1~deb12u2 systemd=252.39-1~deb12u2 bind9-libs=1:9.18.49-1~deb12u3 libxml2=2.9.14+dfsg-1.3~deb12u6 openssh-client=1:9.2p1-2+deb12u10 libtiff6=4.5.0-6+deb12u5")
  declare -A conda_packages=(
    [old]="pandas=2.3.1=py312* scikit-learn=1.5.1=py312* matplotlib-base=3.10.5=py312*"
    [new]="pandas=2.3.2=py312* scikit-learn=1.5.2=py312* matplotlib-base=3.10.6=py312*")
  declare -A jar_packages=(
    [old]="libzookeeper-java=3.8.0-11+deb12u1 libasync-http-client-java=2.12.3-1 liblibreoffice-java=4:7.4.7-1+deb12u13"
    [new]="libzookeeper-java=3.8.0-11+deb12u2 libasync-http-client-java=2.12.3-1+deb12u1 liblibreoffice-java=4:7.4.7-1+deb12u14")
  declare -A wheel_packages=([old]=virtualenv=20.34.0 [new]=virtualenv=20.35.4)
  declare -A npm_packages=([old]="three@0.160.0 webpack@5.96.0" [new]="three@0.160.1 webpack@5.96.1")
  cuda_updates=("libcusparse 12.7.3.1 12.7.9.17" "libcusparse 12.1.0.106 12.1.2.141 -lz4" "libcufft 12.2.0.46 12.3.0.29" "libcusolver 12.0.4.66 12.0.9.81"
    "cutensor 2.5.0.2 2.6.0.4" "libnvjpeg 13.0.1.86 13.0.3.75")
  ;;
*)
  echo "unknown set '$pair_set': expected tuning or heldout" >&2
  exit 2
  ;;
esac

# The new side has statements inserted into three functions, as a small commit would.
build_cxx_side() {
  local source_directory=$work_directory/cxx-$1 entry debug_directory
  extract_debs "$source_directory" amd64 "$cxx_package"
  if [ "$1" = new ]; then
    perl -pi -e 'if (/^\s*(void|bool|int|std::string) \w+::\w+\(.*\) (const )?\{$/ && ++$count % 25 == 0 && $count <= 75) {
      $_ .= qq{if (const char* level = getenv("TRACE_$count")) { std::string text(level); if (text.size() > $count) fprintf(stderr, "trace $count: %s", (text + "!").c_str()); }\n} }' \
      "$source_directory/$cxx_edited_file"
  fi
  for entry in amd64:x86_64 arm64:aarch64; do
    debug_directory=$(reset_side "cxx-${entry%:*}-debug" "$1")
    (cd "$source_directory" && "${entry#*:}-linux-gnu-g++" -shared -fPIC -O2 -g "-ffile-prefix-map=$source_directory=" -o "$debug_directory/library.so" "${cxx_arguments[@]}")
    "${entry#*:}-linux-gnu-strip" -o "$(reset_side "cxx-${entry%:*}-stripped" "$1")/library.so" "$debug_directory/library.so"
  done
}

# install_go_program PAIR SIDE ARCHITECTURE LINKER_FLAGS
install_go_program() {
  GOMODCACHE=$(go env GOMODCACHE) GOPATH=$work_directory/gopath GOBIN='' CGO_ENABLED=0 GOARCH=$3 \
    go install -trimpath -ldflags="$4" "$go_package@${go_version[$2]}"
  find "$work_directory/gopath/bin" -type f -exec mv -t "$(reset_side "$1" "$2")" {} +
}

build_go_side() {
  install_go_program go-default "$1" amd64 ''
  install_go_program go-stripped "$1" amd64 '-s -w'
  install_go_program go-arm64 "$1" arm64 '-s -w'
}

build_debian_side() {
  extract_debs "$(reset_side debian-amd64 "$1")" amd64 "${debian_packages[$1]}"
  extract_debs "$(reset_side debian-arm64 "$1")" arm64 "${debian_packages[$1]}"
}

build_conda_side() { extract_conda_packages "$(reset_side conda-patch "$1")" "${conda_packages[$1]}"; }

build_archives_side() {
  local directory package
  directory=$(reset_side archives-tgz "$1")
  for package in ${npm_packages[$1]}; do
    (cd "$directory" && mv "$(npm pack --silent "$package")" "${package%@*}.tgz")
  done
  extract_debs "$(reset_side archives-jar "$1")" amd64 "${jar_packages[$1]}"
  if [ -n "${wheel_packages[$1]:-}" ]; then
    extract_conda_packages "$work_directory/wheels-$1" "${wheel_packages[$1]}"
    find "$work_directory/wheels-$1" -name '*.whl' -exec cp -t "$(reset_side archives-wheel "$1")" {} +
  fi
}

build_cuda_side() {
  local update name old_version new_version suffix directory
  for update in "${cuda_updates[@]}"; do
    read -r name old_version new_version suffix <<<"$update"
    declare -A versions=([old]=$old_version [new]=$new_version)
    directory=$(reset_side "cuda-${name#lib}$suffix" "$1")
    extract_conda_packages "$directory" "$name=${versions[$1]}"
    find "$directory" -name '*.a' -delete
  done
}

# This recompresses pairs of the groups cxx and debian, so it must follow them.
build_compressed_side() {
  objcopy --compress-debug-sections=zstd "$pairs_directory/cxx-amd64-debug/$1/library.so" "$(reset_side compressed-zstd-debug "$1")/library.so"
  tar -c --sort=name --mtime=@0 --owner=0 --group=0 -C "$pairs_directory/debian-amd64/$1" . | lz4 -q >"$(reset_side compressed-lz4 "$1")/packages.tar.lz4"
}

build_models_pairs() {
  micromamba create -q -y -r "$work_directory/mamba" -p "$work_directory/torch" -c conda-forge python=3.12 'pytorch=*=cpu*' torchvision onnx safetensors scikit-learn pillow
  "$work_directory/torch/bin/python" "$script_directory/make_model_pairs.py" "$pairs_directory" "$pair_set"
}

build_weights_pairs() {
  micromamba create -q -y -r "$work_directory/mamba" -p "$work_directory/numpy" -c conda-forge python=3.12 numpy=2.2.6
  OMP_NUM_THREADS=1 "$work_directory/numpy/bin/python" "$script_directory/make_weights_pairs.py" "$pairs_directory" "$pair_set"
}

[ $# -gt 0 ] || set -- cxx go debian conda archives weights cuda models compressed
for group in "$@"; do
  if [[ $group == weights || $group == models ]]; then
    "build_${group}_pairs"
  else
    for side in old new; do "build_${group}_side" "$side"; done
  fi
done
