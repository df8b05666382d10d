#!/usr/bin/env bash
# Usage: packaging/build.sh OUTPUT_DIRECTORY
# Builds static binaries and Debian packages for amd64 and arm64, a container image for both, and the Helm chart. VERSION overrides packaging/VERSION.
# The wisp-robot binaries omit the registry.
set -euo pipefail
umask 022
output_directory=$(realpath -m "${1:?usage: $0 OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."
version=${VERSION:-$(<packaging/VERSION)}
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT

for architecture in amd64 arm64; do
  for variant in wisp: wisp-robot:robot; do
    CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath -tags "${variant#*:}" -o "$output_directory/${variant%:*}-linux-$architecture" \
      -ldflags "-s -w -X $(go list -m)/internal/cli.releaseVersion=$version" ./cmd/wisp
  done
done

go run ./packaging/image "$output_directory/wisp-image-$version.tar" "$version" LICENSE \
  amd64="$output_directory/wisp-linux-amd64" arm64="$output_directory/wisp-linux-arm64"

cp -r --dereference --no-preserve=mode packaging/chart "$root/wisp"
sed -i -E "s/^(version|appVersion): .*/\1: \"$version\"/" "$root/wisp/Chart.yaml"
tar --create --gzip --owner 0 --group 0 --remove-files --directory "$root" --file "$output_directory/wisp-chart-$version.tgz" wisp

cp -r --no-preserve=mode packaging/root/. "$root"
chmod 755 "$root" "$root"/DEBIAN/{postinst,prerm,postrm}
install -D -m 644 LICENSE "$root/usr/share/doc/wisp/copyright"
for completion in bash:bash-completion/completions/wisp zsh:zsh/vendor-completions/_wisp fish:fish/vendor_completions.d/wisp.fish; do
  "$output_directory/wisp-linux-$(go env GOHOSTARCH)" completion "${completion%%:*}" | install -D -m 644 /dev/stdin "$root/usr/share/${completion#*:}"
done

for architecture in amd64 arm64; do
  install -D "$output_directory/wisp-linux-$architecture" "$root/usr/bin/wisp"
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" packaging/root/DEBIAN/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$output_directory"
done
