package powerloss_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/object"
)

// defect states what a version contains and how it fails, if at all.
type defect string

const (
	correctRelease defect = "correct release"
	failingHook    defect = "release whose hook fails"
	failingCheck   defect = "release whose health check fails"
	correctBinary  defect = "correct binary"
	exitingBinary  defect = "binary that exits"
	invalidBinary  defect = "binary of an invalid format"
	hangingBinary  defect = "binary that hangs"
)

var (
	memberNames    = []string{"control", "navigation", "vision"}
	brokenBinaries = map[defect]string{
		exitingBinary: "#!/bin/sh\nsleep 1\nexit 3\n", invalidBinary: "not a program\n", hangingBinary: "#!/bin/sh\nexec sleep 600\n",
	}
)

// version is a release or an image of the agent.
type version struct {
	defect    defect
	number    int
	reference string
	digest    object.Digest
	// binary is zero for a release.
	binary object.Digest
}

func (v *version) isAgent() bool   { return !v.binary.IsZero() }
func (v *version) isCorrect() bool { return v.defect == correctRelease || v.defect == correctBinary }

// generateFiles returns the files of a member of the release v, except for busybox.
func (v *version) generateFiles(member string) map[string][]byte {
	name := fmt.Sprint(v.reference, member, v.number)
	return map[string][]byte{
		"name":   []byte(name),
		"own":    testenv.GenerateContent(name, 200<<10),
		"shared": testenv.GenerateContent(fmt.Sprint(v.reference, v.number), 200<<10),
	}
}

// pushVersion creates a version under a tag that the robot does not follow.
func (r *robot) pushVersion(kind defect) *version {
	r.versionCount++
	v := &version{defect: kind, number: r.versionCount}
	if kind == correctBinary || brokenBinaries[kind] != "" {
		r.pushAgent(v)
	} else {
		r.pushRelease(v)
	}
	return v
}

func (r *robot) pushRelease(v *version) {
	v.reference = r.releaseReference
	arguments := []string{"release", "create", v.reference + "-candidate"}
	for _, member := range memberNames {
		files := v.generateFiles(member)
		files["busybox"] = readFile(r.t, testenv.RequireProgram(r.t, "busybox"))
		r.createTag("push", r.writeSource(files), v.reference+"-"+member)
		arguments = append(arguments, member+"="+v.reference+"-"+member)
	}
	v.digest = r.createTag(arguments...)

	if hook, found := map[defect]string{failingHook: "activate", failingCheck: "check"}[v.defect]; found {
		require.NoError(r.t, os.WriteFile(filepath.Join(r.directory, hook+"-"+v.digest.String()), nil, 0o600))
	}
}

// pushAgent lets the robot adopt a correct binary, because encoding it for the uplink takes long.
func (r *robot) pushAgent(v *version) {
	content := []byte(brokenBinaries[v.defect])
	if v.isCorrect() {
		content = readFile(r.t, *executable)
	}
	content = fmt.Append(content, "# version ", v.number)
	source := r.writeSource(map[string][]byte{"wisp": content})
	if v.isCorrect() {
		r.runCommand("adopt", source)
	}
	v.reference, v.binary = r.agentReference, object.ComputeDigest(content)
	v.digest = r.createTag("push", source, v.reference+"-candidate")
}

// writeSource replaces the content of the robot's source directory, and returns its name for "wisp push".
func (r *robot) writeSource(files map[string][]byte) string {
	directory := filepath.Join(r.directory, "source")
	require.NoError(r.t, os.RemoveAll(directory))
	require.NoError(r.t, os.Mkdir(directory, 0o755))
	for name, content := range files {
		require.NoError(r.t, os.WriteFile(filepath.Join(directory, name), content, 0o755))
	}
	return "rootfs:" + directory
}

func (r *robot) createTag(arguments ...string) object.Digest {
	tag, err := testbed.RunJSON[struct{ Digest object.Digest }](r.bed.Context(), r.bed.Admin, arguments...)
	require.NoError(r.t, err)
	return tag.Digest
}

func (r *robot) publishVersion(v *version) {
	if !v.isAgent() {
		r.latestRelease = v
	}
	r.createTag("tag", "set", v.reference+"-candidate", v.reference)
}

// phase is the progress of one version on a robot. The values are in chronological order.
type phase int

const (
	phaseDownload phase = iota
	phaseHook
	phaseHealthCheck
	phaseBinaryCopy
	phaseRestart
	phaseTrial
	phaseTrialResult
	phaseRollback
	phaseFinished
)

func (p phase) String() string {
	return [...]string{"download", "hook", "health check", "binary copy", "restart", "trial", "trial result", "rollback", "finished"}[p]
}

// listPhases returns the phases of the activation of v.
func (v *version) listPhases() []phase {
	phases := []phase{phaseHook, phaseHealthCheck}
	if v.isAgent() {
		phases = []phase{phaseBinaryCopy, phaseRestart, phaseTrial, phaseTrialResult}
	}
	if !v.isCorrect() {
		phases = append(phases, phaseRollback)
	}
	return phases
}

// selection is the file through which the launcher and its agents communicate.
type selection struct {
	Confirmed object.Digest
	Trial     struct {
		Binary     object.Digest
		StartCount int `json:"start_count"`
		Failure    string
	}
}

func (v *version) isRejected(pointer store.Pointer) bool {
	return slices.ContainsFunc(pointer.Rejections, func(rejection store.Rejection) bool { return rejection.Version == v.digest })
}

func (v *version) computePhase(pointer store.Pointer, selected selection) phase {
	isOnTrial := selected.Trial.Binary == v.binary
	switch {
	case pointer.Current.Version != v.digest, pointer.Active.Version != v.digest && !v.isRejected(pointer):
		return phaseDownload
	case pointer.Phase == store.PhaseHealthy || pointer.Failure != "":
		return phaseFinished
	case v.isRejected(pointer):
		return phaseRollback
	case !v.isAgent() && pointer.Phase == store.PhaseApplying:
		return phaseHook
	case !v.isAgent():
		return phaseHealthCheck
	case selected.Confirmed == v.binary, isOnTrial && selected.Trial.Failure != "":
		return phaseTrialResult
	case !isOnTrial:
		return phaseBinaryCopy
	case selected.Trial.StartCount == 0:
		return phaseRestart
	default:
		return phaseTrial
	}
}
