#!/bin/sh
# Usage: add-tags.sh LAYOUT_DIRECTORY
# Extends build-11 of a corpus with a one-file change and three successive updates of 10 MB of random data.
set -eu
layout=$1
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

previous=build-11
for tag in configured random-1 random-2 random-3; do
	if [ "$tag" = configured ]; then
		echo 'max_speed = 1.5' > "$directory/$tag"
	else
		mkdir "$directory/$tag"
		head -c 10000000 /dev/urandom | split -b 1000000 - "$directory/$tag/"
	fi
	tar -C "$directory" -cf "$directory/layer.tar" "$tag"
	umoci raw add-layer --image "$layout:$previous" --tag "$tag" "$directory/layer.tar"
	previous=$tag
done
