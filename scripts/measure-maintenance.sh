#!/bin/bash
# Usage: measure-maintenance.sh FILE_COUNT EMPTY_DIRECTORY
# Times collection and backup of one image of small files on a one-node registry. Requires wisp and wisp-lab on PATH.
set -eu
cd "$2"
wisp-lab corpus layout --small-files "$1" &> setup.log
wisp registry init --output-dir cluster --node n0=127.0.0.1:7443 >> setup.log
GOMAXPROCS=4 wisp registry serve --config cluster/n0/config.toml --data-dir n0 2> n0.log &
trap 'kill $!; wait' EXIT
until grep -q 'is ready' n0.log; do kill -0 $!; sleep 0.1; done
flags=(--registry https://127.0.0.1:7443 --ca-file cluster/ca.pem --token-file cluster/admin-token)
wisp push oci:layout:build-0 app:build-0 "${flags[@]}" &>> setup.log
for command in gc gc 'backup create backup' 'backup verify backup' gc; do
	TIMEFORMAT="$1 files, $command: %2R s, CPU %1U + %1S s"
	read -ra arguments <<< "$command"
	time GOMAXPROCS=8 wisp "${arguments[@]}" "${flags[@]}" &>> commands.log
done
