package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

var stateFileNames = []string{"state.json", "state-copy.json"}

func getStorePath(dataDirectory, name string) string {
	return filepath.Join(store.GetDirectory(dataDirectory), name)
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestStateSurvivesDamageToEitherFile(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	expected := []store.Image{storetest.NewImage("a").MakeReady(t, s, reference, 2)}

	for _, name := range stateFileNames {
		path := getStorePath(dataDirectory, name)
		intact := bytes.TrimRight(readFile(t, path), " ")
		for offset := range intact {
			flipped := bytes.Clone(intact)
			flipped[offset] ^= 1 << (offset % 8)
			require.NoError(t, os.WriteFile(path, flipped, 0o644))
			require.Equal(t, expected, listImages(t, s), "bit flip at offset %d of %s", offset, name)
			if offset%16 == 0 {
				require.NoError(t, os.Truncate(path, int64(offset)))
				require.Equal(t, expected, listImages(t, s), "truncation at offset %d of %s", offset, name)
			}
		}

		require.NoError(t, os.Remove(path))
		require.Equal(t, expected, listImages(t, s))
		_, err := s.RepairLocally(t.Context())
		require.NoError(t, err)
		require.FileExists(t, path)
	}
}

func TestLostStateKeepsTheObjects(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(string) error{"removed": os.Remove, "empty": func(path string) error { return os.Truncate(path, 0) }} {
		dataDirectory := t.TempDir()
		storetest.NewImage("a").MakeReady(t, openStore(t, dataDirectory), reference, 1)
		for _, name := range stateFileNames {
			require.NoError(t, damageFile(getStorePath(dataDirectory, name)))
		}

		s := openStore(t, dataDirectory)
		require.Equal(t, store.Inventory{HasUnreferencedContent: true}, getInventory(t, s), name)
		collectStore(t, s, 0)
		require.NotEmpty(t, selectStored(t, s, "a"), name)
	}
}

func TestReadersNeverSeeAnOlderOrTornState(t *testing.T) {
	t.Parallel()
	const lastSequence = 150
	s := openStore(t, t.TempDir())
	var group errgroup.Group
	group.Go(func() (err error) {
		for sequence := uint64(1); sequence <= lastSequence && err == nil; sequence++ {
			_, err = s.RecordTag(reference, store.TagRecord{Sequence: sequence, Signed: make([]byte, sequence*500)})
		}
		return err
	})

	for seen := uint64(0); seen < lastSequence; {
		tags, err := s.ListTags()
		require.NoError(t, err)
		require.GreaterOrEqual(t, tags[reference].Sequence, seen)
		seen = tags[reference].Sequence
	}
	require.NoError(t, group.Wait())
}

// A pipe in place of the second copy orders the steps: the first copy is read before a write, and the second during the next.
func TestReaderRepeatsItsReadAfterATornSecondCopy(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s, first, second := openStore(t, dataDirectory), getStorePath(dataDirectory, stateFileNames[0]), getStorePath(dataDirectory, stateFileNames[1])
	var contents [2][]byte
	for index := range contents {
		_, err := s.RecordTag(reference, store.TagRecord{Sequence: uint64(index + 1)})
		require.NoError(t, err)
		contents[index], err = os.ReadFile(first)
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(first, contents[0], 0o600))
	require.NoError(t, errors.Join(os.Remove(second), unix.Mkfifo(second, 0o600)))

	var group errgroup.Group
	group.Go(func() error {
		pipe, err := os.OpenFile(second, os.O_WRONLY, 0) // It returns once the reader has finished the first copy.
		if err != nil {
			return err
		}
		_, err = pipe.Write(contents[1][:10])
		return errors.Join(err, os.WriteFile(first, contents[1], 0o600), os.Remove(second), os.WriteFile(second, contents[1], 0o600), pipe.Close())
	})
	tags, err := s.ListTags()
	require.NoError(t, errors.Join(err, group.Wait()))
	require.EqualValues(t, 2, tags[reference].Sequence)
}

func TestRollbackWorksOnAFullDisk(t *testing.T) {
	t.Parallel()
	mounted, dataDirectory := createDisk(t)
	s := openStore(t, dataDirectory)
	require.NoError(t, s.ConfigureActivation(false, []string{reference}))
	expected := addBuilds(t, s, "healthy", "broken")[0]
	require.NoError(t, mounted.ConsumeFreeSpace())

	step := getReference(t, s).Activation
	require.NoError(t, s.BeginStep(t.Context(), step))
	require.NoError(t, s.FinishStep(step, os.ErrDeadlineExceeded))
	require.NoError(t, s.ActivatePending(t.Context()))
	require.Equal(t, expected, getReference(t, openAfterPowerLoss(t, mounted)).Active)
}

func getReference(t testing.TB, s *store.Store) store.ReferenceStatus {
	t.Helper()
	statuses, err := s.ListReferences()
	require.NoError(t, err)
	return statuses[reference]
}

func TestActivationOfRelease1IsMigrated(t *testing.T) {
	t.Parallel()
	replacer := strings.NewReplacer(
		"IMAGE_A", `{"reference": "robot:stable", "version": "A", "manifest": "A", "sequence": 1}`,
		"IMAGE_B", `{"reference": "robot:stable", "version": "B", "manifest": "B", "sequence": 6}`)
	digests := strings.NewReplacer(`"A"`, fmt.Sprintf("%q", computeDigest("a")), `"B"`, fmt.Sprintf("%q", computeDigest("b")))
	for name, test := range map[string]struct {
		fields, expectedSelected, expectedFailure string
		expectedPhase                             store.Phase
	}{
		"healthy":     {`"active": IMAGE_B, "healthy": IMAGE_B, "applied_version": "B"`, "b", "", store.PhaseHealthy},
		"not applied": {`"active": IMAGE_B, "healthy": IMAGE_A, "applied_version": "A"`, "b", "", store.PhaseApplying},
		"unchecked":   {`"active": IMAGE_B, "healthy": IMAGE_A, "applied_version": "B"`, "b", "", store.PhaseChecking},
		"failed":      {`"active": IMAGE_B, "healthy": IMAGE_A, "applied_version": "B", "failed_version": "B", "failure": "x"`, "a", "x", store.PhaseChecking},
		"rolled back": {`"active": IMAGE_A, "healthy": IMAGE_A, "applied_version": "A", "failed_version": "B", "failure": "x"`, "a", "x", store.PhaseHealthy},
		"first image": {`"active": IMAGE_B, "applied_version": "B", "failed_version": "B", "failure": "x"`, "b", "x", store.PhaseChecking},
	} {
		dataDirectory := t.TempDir()
		content := `{"format_version": 1, "manifests": [{"version": "B", "manifest": "B"}, {"version": "A", "manifest": "A"}],
			"tags": {"robot:stable": {"sequence": 2}}, "pointers": {"robot:stable": {"current": IMAGE_B, ` + test.fields + `}}}`
		require.NoError(t, os.Mkdir(store.GetDirectory(dataDirectory), 0o700))
		require.NoError(t, os.WriteFile(store.GetStatePath(dataDirectory), []byte(digests.Replace(replacer.Replace(content))), 0o644))

		actual := getReference(t, openStore(t, dataDirectory))
		require.Equal(t, computeDigest(test.expectedSelected), actual.Selected.Version, name)
		require.Equal(t, test.expectedFailure, actual.HealthFailure, name)
		require.Equal(t, test.expectedPhase, actual.Phase, name)
		require.EqualValues(t, 2, actual.Current.Sequence, "the tag record bounds a damaged sequence")
		for _, name := range stateFileNames {
			require.Contains(t, string(readFile(t, getStorePath(dataDirectory, name))), `"checksum"`)
		}
	}
}
