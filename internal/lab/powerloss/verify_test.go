package powerloss_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// verifyDisk checks a robot that has lost power, before its agent can repair anything.
func (r *robot) verifyDisk() {
	references := r.listReferences()
	for reference, status := range references {
		require.False(r.t, status.IsDamaged, reference)
	}

	release, expected := references[r.releaseReference], r.healthyRelease
	if release.Active.Version == r.latestRelease.digest {
		expected = r.latestRelease
	}
	r.verifyRelease(expected)
	if slices.Contains(r.readHookLog(), "activate "+r.latestRelease.digest.String()) {
		require.Equal(r.t, r.latestRelease.digest, release.Current.Version, "the hook ran before its release was durable")
	}

	selected := r.readSelection()
	for _, binary := range []object.Digest{selected.Confirmed, selected.Trial.Binary} {
		if !binary.IsZero() {
			require.Equal(r.t, binary, object.ComputeDigest(readFile(r.t, filepath.Join(r.DataDirectory, "binaries", binary.Hex()))))
		}
	}
}

// verifyRelease requires that every member has the files of expected.
func (r *robot) verifyRelease(expected *version) {
	directory := filepath.Join(r.directory, "export")
	for _, member := range memberNames {
		r.runCommand("export", r.releaseReference, directory, "--member", member)
		for name, content := range expected.generateFiles(member) {
			require.True(r.t, bytes.Equal(content, readFile(r.t, filepath.Join(directory, name))), "%s of %s is not from version %d", name, member, expected.number)
		}
		require.NoError(r.t, immutable.RemoveAll(directory))
	}
}

func (r *robot) readHookLog() []string {
	return strings.Split(strings.TrimSpace(string(readFile(r.t, filepath.Join(r.directory, "hooks.log")))), "\n")
}

// verifyResult requires that the correct ones of versions are in use, and that the others are reported and replaced.
func (r *robot) verifyResult(versions []*version) {
	references := r.listReferences()
	for _, v := range versions {
		failure := references[v.reference].HealthFailure
		require.Equal(r.t, v.isCorrect(), failure == "", "%s has the health failure %q", v.defect, failure)
		switch v.defect {
		case correctRelease:
			r.healthyRelease = v
		case correctBinary:
			r.healthyBinary = v.binary
		}
	}

	r.verifyRelease(r.healthyRelease)
	log, digest := slices.Compact(r.readHookLog()), r.healthyRelease.digest.String()
	require.Equal(r.t, []string{"activate " + digest, "check " + digest}, log[len(log)-2:])
	r.verifyAgent()
	r.verifyContainer()
}

// verifyAgent requires an agent that has joined its site and runs r.healthyBinary.
func (r *robot) verifyAgent() {
	r.waitUntil(pollInterval, func() error {
		if status, err := agent.GetStatus(r.bed.Context(), r.DataDirectory); err != nil || status.SiteLeader == "" {
			return fmt.Errorf("expected an agent with a site leader, actual status %+v, error %w", status, err)
		}
		return nil
	})

	var binaries []object.Digest
	for _, processID := range r.listProcesses() {
		if environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", processID)); bytes.Contains(environment, []byte("WISP_LAUNCHED=")) {
			binaries = append(binaries, object.ComputeDigest(readFile(r.t, fmt.Sprintf("/proc/%d/exe", processID))))
		}
	}
	require.Equal(r.t, []object.Digest{r.healthyBinary}, binaries)
}

// verifyContainer requires that the container which started after the last power loss still runs and reads its image.
func (r *robot) verifyContainer() {
	path := filepath.Join(r.directory, "heartbeat")
	require.NoError(r.t, os.RemoveAll(path))
	r.waitUntil(pollInterval, func() error {
		select {
		case err := <-r.containerExit:
			r.t.Fatalf("the container has exited: %v", err)
		default:
		}
		_, err := os.Stat(path)
		return err
	})
}
