#!/bin/bash
# Runs a scenario whose update is one incompressible file, with another size and without the corpus.
# Usage: measure-networks.sh WISP_LAB WISP SCENARIO BYTES [SEED]
# Requires root, containerd and umoci.
set -euo pipefail
: "${4:?usage: $0 WISP_LAB WISP SCENARIO BYTES [SEED]}"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# add_image BASE_TAG TAG BYTES
add_image() {
  head -c "$3" /dev/urandom >"$directory/data"
  tar -cf "$directory/layer.tar" -C "$directory" data
  umoci raw add-layer --image "$directory/layout:$1" --tag "$2" "$directory/layer.tar"
}

umoci init --layout "$directory/layout"
umoci new --image "$directory/layout:empty"
add_image empty build-0 1
add_image build-0 incompressible "$4"
sed -E "s/^change_bytes = .*/change_bytes = $4/; s/^version = 1$/&\nseed = ${5:-1}/" "$3" >"$directory/scenario.toml"
"$1" run "$directory/scenario.toml" "$directory/layout" --wisp "$2"
