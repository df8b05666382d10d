#!/bin/sh
# Usage: [VERSION_COUNT=N] add-tags.sh LAYOUT_DIRECTORY KILOBYTES...
# Extends the last build of a corpus with a one-file change, "configured". Each size then adds that much random data,
# as random-1, random-2 and so on. The tags version-1 to version-N each add 20 KB to one of the three builds before the last.
set -eu
layout=$1
shift
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# add_layer BASE_TAG NAME adds the file or directory NAME, as the tag NAME.
add_layer() {
	tar -C "$directory" -cf "$directory/layer.tar" "$2"
	umoci raw add-layer --image "$layout:$1" --tag "$2" "$directory/layer.tar"
}

# add_random_layer BASE_TAG NAME KILOBYTES
add_random_layer() {
	mkdir "$directory/$2"
	head -c "${3}000" /dev/urandom | split -b 1000000 - "$directory/$2/"
	add_layer "$1" "$2"
}

last_build=$(umoci list --layout "$layout" | sed -n 's/^build-//p' | sort -n | tail -n 1)
for index in $(seq "${VERSION_COUNT:-0}"); do
	add_random_layer "build-$((last_build - 1 - (index - 1) % 3))" "version-$index" 20
done

echo 'max_speed = 1.5' > "$directory/configured"
add_layer "build-$last_build" configured
previous=configured
index=0
for kilobytes; do
	index=$((index + 1))
	add_random_layer "$previous" "random-$index" "$kilobytes"
	previous=random-$index
done
