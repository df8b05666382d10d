#!/bin/bash
# Builds inputs for `wisp-lab delta` with archives, filesystem images, kernels, bytecode, source maps and maps.
# Usage: make-content-pairs.sh OUTPUT_DIRECTORY [kernel|host|python|distribution|javascript|java|data]...
# Output: OUTPUT_DIRECTORY/PAIR/{old,new}. A group builds one or more pairs.
# Requires Debian 12, micromamba, npm, rsync, xz, bzip2, zstd, cpio, mksquashfs and mke2fs.
# WORK_DIRECTORY, if set, keeps downloads between runs. Debian removes superseded versions, so pins need updates.
set -euo pipefail
script_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
pairs_directory=$(realpath -m "${1:?usage: $0 OUTPUT_DIRECTORY [GROUP]...}")
shift
mkdir -p "$pairs_directory"
work_directory=${WORK_DIRECTORY:-$(mktemp -d "$pairs_directory.work.XXXXXX")}
[ -n "${WORK_DIRECTORY:-}" ] || trap 'rm -rf "$work_directory"' EXIT
# shellcheck source=scripts/pair-functions.sh
source "$script_directory/pair-functions.sh"

# select_value SIDE OLD_VALUE NEW_VALUE
select_value() { if [ "$1" = old ]; then echo "$2"; else echo "$3"; fi; }

# run_python ARGUMENT... runs Python 3.12 with the libraries of make_data_pairs.py.
run_python() {
  [ -d "$work_directory/python" ] || micromamba create -q -y -r "$work_directory/mamba" -p "$work_directory/python" -c conda-forge python=3.12 numpy scipy pillow gguf laspy
  OMP_NUM_THREADS=1 "$work_directory/python/bin/python" "$@"
}

# build_kernel_pairs PREFIX SIDE ARCHITECTURE PACKAGE keeps the kernel and the modules of a robot's usual subsystems.
build_kernel_pairs() {
  local tree packaged_directory plain_directory
  tree=$(mktemp -d -p "$work_directory")
  extract_debs "$tree" "$3" "$4"
  cp "$tree"/boot/vmlinuz-* "$(reset_side "$1-image" "$2")/"
  packaged_directory=$(reset_side "$1-modules-xz" "$2")
  (cd "$tree" && find . -regextype posix-extended -regex '.*/kernel/(fs|net|crypto|lib|drivers/(usb|i2c|spi|iio|nvme|net/(can|usb|wireless)|media/(usb|v4l2-core)))/.*\.ko\.xz' \
    -exec cp --parents -t "$packaged_directory" {} +)
  plain_directory=$(reset_side "$1-modules" "$2")
  cp -a "$packaged_directory/." "$plain_directory"
  find "$plain_directory" -name '*.ko.xz' -exec xz -d {} +
  rm -rf "$tree"
}

# build_filesystem_pairs PREFIX SIDE ARCHITECTURE 'SPECIFICATION ...' packs one tree in each host image format.
build_filesystem_pairs() {
  local tree compressor packages
  local -r uuid=00000000-0000-4000-8000-000000000001
  read -ra packages <<<"$4"
  download_debs "$(reset_side "$1-deb" "$2")" "$3" "${packages[@]}"
  tree=$(reset_side "$1-files" "$2")
  extract_debs "$tree" "$3" "$4"
  for compressor in gzip zstd xz; do
    mksquashfs "$tree" "$(reset_side "$1-squashfs-$compressor" "$2")/root.squashfs" -comp "$compressor" -quiet -no-progress -all-root -all-time 0 -mkfs-time 0 -processors 2
  done
  E2FSPROGS_FAKE_TIME=1 mke2fs -q -t ext4 -b 4096 -U "$uuid" -E "hash_seed=$uuid" -d "$tree" "$(reset_side "$1-ext4" "$2")/root.ext4" 128M >/dev/null
  tar -c --sort=name --mtime=@0 --owner=0 --group=0 -C "$tree" . >"$(reset_side "$1-tar" "$2")/root.tar"
  bzip2 <"$pairs_directory/$1-tar/$2/root.tar" >"$(reset_side "$1-tar-bzip2" "$2")/root.tar.bz2"
  (cd "$tree" && find . | LC_ALL=C sort | cpio --quiet --reproducible -o -H newc) | zstd -q -9 >"$(reset_side "$1-initramfs" "$2")/initrd.img"
}

# build_static_pair PAIR SIDE ARCHITECTURE 'SPECIFICATION ...' keeps only the static archives.
build_static_pair() {
  local directory
  directory=$(reset_side "$1" "$2")
  extract_debs "$directory" "$3" "$4"
  find "$directory" ! -type d ! -name '*.a' -delete
}

# build_python_pair PAIR SIDE 'SPECIFICATION ...' keeps the sources, and compiles them as pip does.
build_python_pair() {
  local directory
  directory=$(reset_side "$1" "$2")
  extract_conda_packages "$directory" "$3"
  find "$directory" ! -type d ! -name '*.py' -delete
  find "$directory" -name '*.py' -exec touch -d "@$(select_value "$2" 1700000000 1700086400)" {} +
  run_python -W ignore -m compileall -qq -s "$directory" -p /opt "$directory" || true # Test fixtures may have syntax errors.
}

# build_distribution_pair PAIR SIDE ARCHITECTURE 'BOOKWORM_NAME ...' 'TRIXIE_NAME ...'
build_distribution_pair() {
  extract_debs "$(reset_side "$1" "$2")" "$3" "$(select_value "$2" "${4// //bookworm }/bookworm" "${5// //trixie }/trixie")"
}

# extract_npm_files DESTINATION PACKAGE PATTERN...
extract_npm_files() {
  (cd "$work_directory" && tar -xf "$(npm pack --silent "$2")" -C "$1" --strip-components=1 --wildcards "${@:3}")
}

build_kernel_side() {
  build_kernel_pairs kernel "$1" arm64 "linux-image-6.12.$(select_value "$1" 121 124)+deb12-arm64"
}

build_host_side() {
  local ssl libc python
  ssl=$(select_value "$1" 3.0.20-1~deb12u2 3.0.22-1~deb12u2)
  libc=$(select_value "$1" 2.36-9+deb12u14 2.36-9+deb12u15)
  python=$(select_value "$1" 3.11.2-6+deb12u8 3.11.2-6+deb12u9)
  build_filesystem_pairs host "$1" arm64 "libssl3=$ssl openssl=$ssl libc6=$libc python3.11-minimal=$python libpython3.11-stdlib=$python"
  build_static_pair static-archives "$1" arm64 "libssl-dev=$ssl libc6-dev=$libc libpython3.11-dev=$python"
}

build_python_side() {
  build_python_pair python-bytecode "$1" "$(select_value "$1" "sympy=1.13.3 networkx=3.4.2 pydantic=2.10.6" "sympy=1.14.0 networkx=3.5 pydantic=2.11.7")"
}

build_distribution_side() {
  local common="libc6 libstdc++6 bash coreutils libsqlite3-0"
  build_distribution_pair distribution "$1" arm64 \
    "$common libssl3 libopencv-core406 libopencv-imgproc406 libopencv-calib3d406 libceres3 libprotobuf32 python3.11-minimal libpython3.11-stdlib libpython3.11-minimal" \
    "$common libssl3t64 libopencv-core410 libopencv-imgproc410 libopencv-calib3d410 libceres4t64 libprotobuf32t64 python3.13-minimal libpython3.13-stdlib libpython3.13-minimal"
}

build_javascript_side() {
  extract_npm_files "$(reset_side javascript "$1")" "maplibre-gl@$(select_value "$1" 5.6.0 5.6.1)" package/dist/maplibre-gl.js package/dist/maplibre-gl.js.map
}

build_java_side() {
  extract_debs "$(reset_side java-runtime "$1")" arm64 "openjdk-17-jre-headless=$(select_value "$1" 17.0.19+10-1~deb12u2 17.0.21.1+2-1~deb12u1)"
}

# make_data_pairs.py writes both sides.
build_data_side() { [ "$1" = new ] || run_python "$script_directory/make_data_pairs.py" "$pairs_directory" 1; }

[ $# -gt 0 ] || set -- kernel host python distribution javascript java data
for group in "$@"; do
  for side in old new; do "build_${group}_side" "$side"; done
done
