#!/bin/sh
# Usage: add-tags.sh LAYOUT_DIRECTORY KILOBYTES...
# Extends build-11 of a corpus with a one-file change, "configured". Each size then adds that much random data,
# as random-1, random-2 and so on.
set -eu
layout=$1
shift
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

previous=build-11
add_layer() {
	tar -C "$directory" -cf "$directory/layer.tar" "$1"
	umoci raw add-layer --image "$layout:$previous" --tag "$1" "$directory/layer.tar"
	previous=$1
}

echo 'max_speed = 1.5' > "$directory/configured"
add_layer configured
index=0
for kilobytes; do
	index=$((index + 1))
	mkdir "$directory/random-$index"
	head -c "${kilobytes}000" /dev/urandom | split -b 1000000 - "$directory/random-$index/"
	add_layer "random-$index"
done
