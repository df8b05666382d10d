# shellcheck shell=bash
# Functions of make-delta-pairs.sh and make-content-pairs.sh, which set these variables.
: "${pairs_directory:?}" "${work_directory:?}"

# reset_side PAIR SIDE creates one empty side of a pair and prints its path.
reset_side() {
  rm -rf "${pairs_directory:?}/$1/$2"
  mkdir -p "$pairs_directory/$1/$2"
  echo "$pairs_directory/$1/$2"
}

# run_apt ARGUMENT... runs apt-get with private lists of the host's Debian mirror, for bookworm and trixie.
run_apt() {
  local root=$work_directory/apt
  local options=(-qq -o APT::Sandbox::User="$(id -un)" -o "APT::Architectures=amd64,arm64" -o "Dir::State::Lists=$root/lists"
    -o "Dir::Cache=$root/cache" -o Dir::State::status=/dev/null -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$root/sources")
  if [ ! -d "$root" ]; then
    mkdir -p "$root"/{lists,cache/archives}/partial "$root/sources"
    sed 's/^Suites: bookworm bookworm-updates/& trixie/' /etc/apt/sources.list.d/debian.sources >"$root/sources/debian.sources"
    apt-get "${options[@]}" update
  fi
  apt-get "${options[@]}" "$@"
}

# download_debs DESTINATION ARCHITECTURE SPECIFICATION... accepts NAME, NAME=VERSION and NAME/SUITE.
download_debs() {
  local packages
  mapfile -t packages < <(printf '%s\n' "${@:3}" | sed -E "s,^[^=/]+,&:$2,")
  (cd "$1" && run_apt download "${packages[@]}")
}

# extract_debs DESTINATION ARCHITECTURE 'SPECIFICATION ...'
extract_debs() {
  local download_directory package_file packages
  read -ra packages <<<"$3"
  download_directory=$(mktemp -d -p "$work_directory")
  download_debs "$download_directory" "$2" "${packages[@]}"
  for package_file in "$download_directory"/*.deb; do dpkg -x "$package_file" "$1"; done
  rm -rf "$download_directory"
}

# extract_conda_packages DESTINATION 'SPECIFICATION ...'
# Copies from the package cache, so that the installation prefix does not appear in the files.
extract_conda_packages() {
  local root packages index_file
  root=$(mktemp -d -p "$work_directory")
  read -ra packages <<<"$2"
  CONDA_OVERRIDE_CUDA=13.0 CONDA_PKGS_DIRS=$root/pkgs micromamba create -q -y --no-deps --download-only -r "$root" -p "$root/prefix" -c conda-forge "${packages[@]}"
  find "$root/pkgs" -path '*/info/index.json' | while read -r index_file; do
    rsync -a --exclude=/info "${index_file%info/index.json}" "$1/"
  done
  rm -rf "$root"
}
