#!/bin/bash
# Creates an OCI layout with a series of images. Each adds the files of one directory, at /opt, to the previous image,
# and is tagged with that directory's name.
# Usage: make-layout.sh LAYOUT DIRECTORY...
# Requires umoci.
set -euo pipefail
: "${2:?usage: $0 LAYOUT DIRECTORY...}"
layer=$(mktemp)
trap 'rm -f "$layer"' EXIT

umoci init --layout "$1"
umoci new --image "$1:empty"
base_tag=empty
for directory in "${@:2}"; do
  tar -cf "$layer" --owner=0 --group=0 --mtime=@1700000000 --transform 's|^\.|opt|S' -C "$directory" .
  umoci raw add-layer --image "$1:$base_tag" --tag "$(basename "$directory")" "$layer"
  base_tag=$(basename "$directory")
done
