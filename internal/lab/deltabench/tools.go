package deltabench

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
)

// layersName is the column of a pull of compressed layers. A directory counts as one gzip layer.
const layersName = "layers"

// tool is a competing method.
type tool struct {
	name, program string
	// isPerFile means that script runs for each changed file, with the base as $1 and the target as $2.
	// Such a tool is not charged for paths or any other metadata.
	isPerFile bool
	// script runs in the directory of writeTrees, keeps its files in $WORK, and prints the size of the update.
	script string
}

const verifyPatch = `; cmp "$2" $WORK/output; wc -c <$WORK/patch`

var tools = []tool{
	{"bsdiff", "bsdiff", true, `
		base=$1; [ -s "$1" ] || { base=$WORK/base; echo >$base; } # bsdiff cannot map an empty file.
		bsdiff "$base" "$2" $WORK/patch; bspatch "$base" $WORK/output $WORK/patch` + verifyPatch},
	// Without -D and -R, xdelta3 recompresses gzip files to different bytes.
	{"xdelta3", "xdelta3", true, `
		window=$(($(wc -c <"$1") + 524288)); window=$((window < 1 << 30 ? window : 1 << 30))
		xdelta3 -e -D -9 -S lzma -A -B $window -s "$1" "$2" $WORK/patch
		xdelta3 -d -D -R -B $window -s "$1" $WORK/patch $WORK/output` + verifyPatch},
	{"zstd", "zstd", true, `
		options=(-qq --long=30); [ ! -s "$1" ] || options+=("--patch-from=$1")
		zstd "${options[@]}" -19 "$2" -o $WORK/patch; zstd "${options[@]}" -d $WORK/patch -o $WORK/output` + verifyPatch},
	{"presage", "presage", true, `
		presage diff "$1" "$2" -o $WORK/patch >&2; presage patch "$1" $WORK/patch -o $WORK/output >&2` + verifyPatch},
	// hdiffz receives only the changed files, the only ones that it would match. It does not support symlinks,
	// and version 5.1 fails its own check of the unchanged files of a whole image.
	{"hdiffz", "hdiffz", false, `
		mkdir $WORK/old $WORK/new; xargs -0r cp -l --parents -t $WORK <changed
		hdiffz -m-4 -block-0 -p-1 $WORK/old/ $WORK/new/ $WORK/patch >&2
		hdiffz --patch $WORK/old/ $WORK/patch $WORK/output >&2
		diff -rq $WORK/new $WORK/output >&2
		xz -9e <$WORK/patch | wc -c`},
	// apply-offline verifies the checksum of each object.
	{"ostree", "ostree", false, `
		for repository in server client; do
			ostree init --repo=$WORK/$repository --mode=bare-user-only
			ostree config --repo=$WORK/$repository set core.fsync false
			ostree config --repo=$WORK/$repository set core.min-free-space-percent 0
		done
		for side in old new; do ostree commit --repo=$WORK/server --branch=$side --no-xattrs --timestamp=@0 $side >&2; done
		ostree static-delta generate --repo=$WORK/server --from=old --to=new --min-fallback-size=0 --inline --filename=$WORK/patch >&2
		ostree pull-local --repo=$WORK/client $WORK/server old >&2
		ostree static-delta apply-offline --repo=$WORK/client $WORK/patch >&2
		wc -c <$WORK/patch`},
	{"rsync", "rsync", false, `
		cp -al old $WORK/output
		rsync -rlcz --no-whole-file --fuzzy --delete-after --force --stats --no-human-readable new/ $WORK/output/ >$WORK/statistics
		diff -rq --no-dereference new $WORK/output >&2
		awk '/^Total bytes (sent|received)/ {sum += $4} END {printf "%.0f", sum}' $WORK/statistics`},
	// The update is the new index and the chunks that the old store lacks.
	{"casync", "casync", false, `
		measure_store() {
			casync make --with=permissions --with=symlinks --store=$WORK/store $WORK/$1.caidx $1 >&2 &&
				find $WORK/store -type f -exec cat {} + | wc -c
		}
		old_size=$(measure_store old); new_size=$(measure_store new)
		echo $((new_size - old_size + $(wc -c <$WORK/new.caidx)))`},
	{layersName, "gzip", false, `tar -c --sort=name --mtime=@0 -C new . | gzip -6 | wc -c`},
}

// ListTools returns WispName and the names of the tools whose programs are on PATH.
func ListTools() []string {
	names := []string{WispName}
	for _, candidate := range tools {
		if _, err := exec.LookPath(candidate.program); err == nil {
			names = append(names, candidate.name)
		}
	}
	return names
}

// measurePair returns the size of the update. directory holds the trees of current.
func (t tool) measurePair(ctx context.Context, current pair, directory string) (totalSize int64, err error) {
	if !t.isPerFile {
		return t.runScript(ctx, directory)
	}
	for _, paths := range current.listChangedFiles() {
		size, err := t.runScript(ctx, directory, paths...)
		if err != nil {
			return 0, fmt.Errorf("file %q: %w", paths[1], err)
		}
		totalSize += size
	}
	return totalSize, nil
}

func (t tool) runScript(ctx context.Context, directory string, arguments ...string) (int64, error) {
	const preamble = `set -euo pipefail; export LC_ALL=C; WORK=./work; mkdir $WORK; trap 'rm -rf $WORK' EXIT; `
	command := exec.CommandContext(ctx, "bash", append([]string{"-c", preamble + t.script, t.name}, arguments...)...)
	var messages bytes.Buffer
	command.Dir, command.Stderr, command.SysProcAttr = directory, &messages, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.Output()
	if err != nil {
		return 0, fmt.Errorf("%w: %q", err, messages.Bytes()[max(messages.Len()-1000, 0):])
	}
	return strconv.ParseInt(string(bytes.TrimSpace(output)), 10, 64)
}
