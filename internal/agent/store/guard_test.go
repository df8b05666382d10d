package store_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const guardedTag = "app:stable"

// guardedRobot performs operations on a real store. It knows independently which versions are withdrawn or damaged.
// A version has one file, whose content is its name.
type guardedRobot struct {
	*testing.T
	directory string
	store     *store.Store
	lock      *os.File
	isManual  bool
	// releases are the site's versions that no rollback has undone, oldest first, and records all records of the tag.
	releases []string
	records  []protocol.TagRecord
	names    map[object.Digest]string
	// isWithdrawn is keyed by name.
	isWithdrawn map[string]bool
	// counterFloor is that of the records.
	counterFloor uint64
	trace        []string
}

func newGuardedRobot(t *testing.T) *guardedRobot {
	r := &guardedRobot{T: t, directory: t.TempDir(), names: map[object.Digest]string{}, isWithdrawn: map[string]bool{}}
	r.restartAgent()
	t.Cleanup(r.dropLock)
	return r
}

func (r *guardedRobot) restartAgent() {
	var err error
	r.store, err = store.Open(r.directory)
	require.NoError(r, err)
	require.NoError(r, r.store.ConfigureActivation(r.isManual, []string{guardedTag}))
}

func (r *guardedRobot) getStatus() store.ReferenceStatus {
	statuses, err := r.store.ListReferences()
	require.NoError(r, err)
	return statuses[guardedTag]
}

func (r *guardedRobot) getActiveName() string { return r.names[r.getStatus().Active.Version] }

// putObjects leaves the objects of name in a batch, which the caller must close.
func (r *guardedRobot) putObjects(name string, sequence uint64) (*store.Batch, store.Image) {
	batch, err := r.store.NewBatch()
	require.NoError(r, err)
	return batch, storetest.NewImage(name).PutObjects(r, batch, guardedTag, sequence)
}

func (r *guardedRobot) getVersion(name string) object.Digest {
	for version, knownName := range r.names {
		if knownName == name {
			return version
		}
	}
	batch, image := r.putObjects(name, 0)
	defer batch.Close()
	r.names[image.Version] = name
	return image.Version
}

func (r *guardedRobot) recordLatestRelease() {
	name, sequence := r.releases[len(r.releases)-1], uint64(len(r.records)+1)
	delete(r.isWithdrawn, name)
	record := protocol.TagRecord{Sequence: sequence, RetrySequence: sequence, Version: r.getVersion(name), CounterFloor: r.counterFloor}
	for version, knownName := range r.names {
		if r.isWithdrawn[knownName] {
			record.Withdrawn += protocol.FormatVersionPrefix(version) + " "
		}
	}
	r.records = append(r.records, record)

	signer := protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	_, err := r.store.RecordTag(guardedTag, store.TagRecord{
		Sequence: sequence, RetrySequence: sequence, Version: record.Version, Signed: protocol.Marshal(protocol.Resolution{Record: protocol.Sign(signer, record)}),
	})
	require.NoError(r, err)
}

func (r *guardedRobot) releaseVersion(name string) {
	r.releases = slices.Compact(append(r.releases, name))
	r.recordLatestRelease()
}

func (r *guardedRobot) rollBack() {
	if lastIndex := len(r.releases) - 1; lastIndex > 0 {
		r.isWithdrawn[r.releases[lastIndex]], r.releases = true, r.releases[:lastIndex]
		r.recordLatestRelease()
	}
}

// installRecord ends an update, a pull or the load of an archive, which may have begun before later records.
func (r *guardedRobot) installRecord(index int) error {
	batch, image := r.putObjects(r.names[r.records[index].Version], r.records[index].Sequence)
	defer batch.Close()
	require.NoError(r, batch.Commit(r.Context()))
	return r.store.SetReady(r.Context(), image)
}

// installVersion releases name, and makes it ready.
func (r *guardedRobot) installVersion(name string) {
	r.releaseVersion(name)
	require.NoError(r, r.installRecord(len(r.records)-1))
}

func (r *guardedRobot) isIntact(name string) bool {
	content, err := os.ReadFile(r.store.GetObjectPath(object.ComputeDigest([]byte(name))))
	return err == nil && string(content) == name
}

// damageVersion corrupts the file of name. Either a read finds that at once, or it has happened while the robot was off.
func (r *guardedRobot) damageVersion(name string, isDetected bool) {
	digest := object.ComputeDigest([]byte(name))
	if !r.isIntact(name) {
		return
	}
	storetest.CorruptObject(r, r.store, digest, true)
	if !isDetected {
		// A new mount invalidates this marker, and the fingerprints.
		for _, name := range []string{"verified", "fingerprints"} {
			require.NoError(r, os.WriteFile(filepath.Join(r.directory, "store", name), nil, 0o644))
		}
		r.restartAgent()
		return
	}
	_, err := object.ReadAll(r.Context(), r.store, digest, 100)
	require.Error(r, err)
}

func (r *guardedRobot) repairImages() {
	report, err := r.store.Verify(r.Context())
	require.NoError(r, err)
	for _, damage := range report.Damaged {
		batch, _ := r.putObjects(r.names[damage.Version], 0)
		require.NoError(r, batch.Commit(r.Context()))
		batch.Close()
	}
	_, err = r.store.CheckImages(r.Context())
	require.NoError(r, err)
}

func (r *guardedRobot) lockUpdates() {
	if r.lock == nil {
		var err error
		r.lock, err = r.store.LockUpdates()
		require.NoError(r, err)
	}
}

func (r *guardedRobot) unlockUpdates() {
	if r.lock != nil {
		require.NoError(r, r.store.UnlockUpdates(r.Context(), r.lock))
		r.lock = nil
	}
}

// dropLock is the exit of a program that has taken the lock directly.
func (r *guardedRobot) dropLock() {
	if r.lock != nil {
		require.NoError(r, r.lock.Close())
		r.lock = nil
	}
}

// ignoreRefusal fails the test for an error that the store's guard has not caused.
func (r *guardedRobot) ignoreRefusal(err error) {
	refusals := []error{store.ErrIncomplete, store.ErrWithdrawn, store.ErrUnverified, store.ErrUpdatesLocked, store.ErrStaleSequence, store.ErrImageNotFound}
	if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		require.NoError(r, err, r.trace)
	}
}

func (r *guardedRobot) requireStartable(image store.Image, path string) {
	name := r.names[image.Version]
	require.False(r, r.isWithdrawn[name], "%s of the withdrawn version %s: %q", path, name, r.trace)
	require.True(r, r.isIntact(name), "%s of the damaged version %s: %q", path, name, r.trace)
}

func (r *guardedRobot) verifyImages() {
	status := r.getStatus()
	for _, image := range []store.Image{status.Current, status.Selected, status.Active} {
		r.ignoreRefusal(r.store.VerifyImage(r.Context(), image))
	}
}

func (r *guardedRobot) activatePending() {
	r.ignoreRefusal(r.store.RunUnlessLocked(func() error { return r.store.ActivatePending(r.Context()) }))
}

// runStep ignores ReferenceStatus.ActiveRefusal, as a supervisor does whose status is outdated.
func (r *guardedRobot) runStep(failure error) {
	status := r.getStatus()
	if status.ActiveRefusal = nil; !status.NeedsStep() {
		return
	}
	if err := r.store.BeginStep(r.Context(), status.Activation); err != nil {
		r.ignoreRefusal(err)
		return
	}
	r.requireStartable(status.Active, "a step")
	require.NoError(r, r.store.FinishStep(status.Activation, failure))
}

func (r *guardedRobot) announceImage() {
	ready := r.getStatus().Current
	if err := r.store.BeginAnnouncement(r.Context(), ready); err != nil {
		r.ignoreRefusal(err)
		return
	}
	r.requireStartable(ready, "an announcement")
}

func (r *guardedRobot) followOtherTagAndReturn() {
	require.NoError(r, r.store.ConfigureActivation(r.isManual, []string{"app:test"}))
	r.restartAgent()
}

// superviseUntilIdle does what an agent does if all hooks succeed.
func (r *guardedRobot) superviseUntilIdle() {
	for range 3 {
		r.verifyImages()
		r.activatePending()
		r.runStep(nil)
	}
}

func (r *guardedRobot) runRandomOperation(random *rand.Rand) {
	name := fmt.Sprint("v", random.IntN(4))
	operations := []struct {
		name   string
		weight int
		run    func()
	}{
		{"release " + name, 4, func() { r.releaseVersion(name) }},
		{"roll back", 3, r.rollBack},
		{"install", 5, func() { r.ignoreRefusal(r.installRecord(len(r.records) - 1)) }},
		{"install an earlier record", 2, func() { r.ignoreRefusal(r.installRecord(max(0, len(r.records)-2))) }},
		{"detect damage of " + name, 1, func() { r.damageVersion(name, true) }},
		{"boot with damage of " + name, 1, func() { r.damageVersion(name, false) }},
		{"repair", 1, r.repairImages},
		{"verify", 2, r.verifyImages},
		{"lock", 2, r.lockUpdates},
		{"unlock", 1, r.unlockUpdates},
		{"drop the lock", 1, r.dropLock},
		{"activate pending", 4, r.activatePending},
		{"activate", 2, func() {
			active, err := r.store.Activate(r.Context(), guardedTag)
			r.ignoreRefusal(err)
			require.True(r, err != nil || r.isIntact(r.names[active.Version]), r.trace)
		}},
		{"pass a step", 5, func() { r.runStep(nil) }},
		{"fail a step", 2, func() { r.runStep(assert.AnError) }},
		{"announce", 1, r.announceImage},
		{"follow another tag and return", 1, r.followOtherTagAndReturn},
		{"switch manual activation", 1, func() {
			r.isManual = !r.isManual && random.IntN(2) == 0
			r.restartAgent()
		}},
		{"remove", 1, func() { r.ignoreRefusal(r.store.RemoveReference(r.Context(), guardedTag)) }},
	}
	var indexes []int
	for index, operation := range operations {
		indexes = append(indexes, slices.Repeat([]int{index}, operation.weight)...)
	}
	selected := operations[indexes[random.IntN(len(indexes))]]
	r.trace = append(r.trace, selected.name)
	selected.run()
}

func TestNoOperationStartsAnIncompleteOrWithdrawnVersion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newGuardedRobot(t), rand.New(rand.NewPCG(seed, 0))
			r.releaseVersion("v0")
			for range 300 {
				previous := r.getStatus().Active
				r.runRandomOperation(random)
				if active := r.getStatus().Active; active.Version != previous.Version && !active.Version.IsZero() {
					r.requireStartable(active, "an activation")
				}
			}

			// No refusal outlasts its cause.
			r.isManual = false
			r.restartAgent()
			r.dropLock()
			r.repairImages()
			r.installVersion(r.releases[len(r.releases)-1])
			r.superviseUntilIdle()
			require.Equal(t, r.releases[len(r.releases)-1], r.getActiveName(), r.trace)
			require.Equal(t, store.PhaseHealthy, r.getStatus().Phase, r.trace)
		})
	}
}

func TestWithdrawnFirstImageIsOnlyHeld(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.releaseVersion("v1")
	r.releaseVersion("v2")
	r.rollBack()
	require.ErrorIs(t, r.installRecord(1), store.ErrWithdrawn)
	_, err := r.store.ResolveImage(guardedTag)
	require.ErrorIs(t, err, store.ErrImageNotFound)

	inventory, err := r.store.GetInventory(t.Context())
	require.NoError(t, err)
	require.Len(t, inventory.Manifests, 1, "its files are a base for the next update")
}

func TestDamagedReadyImageWaitsForItsRepair(t *testing.T) {
	t.Parallel()
	for _, isDetected := range []bool{true, false} {
		r := newGuardedRobot(t)
		r.installVersion("v1")
		r.lockUpdates()
		r.installVersion("v2")
		r.damageVersion("v2", isDetected)
		r.unlockUpdates()
		_, err := r.store.Activate(t.Context(), guardedTag)
		require.ErrorIs(t, err, store.ErrIncomplete)
		r.superviseUntilIdle()
		require.Equal(t, "v1", r.getActiveName())

		r.repairImages()
		r.superviseUntilIdle()
		require.Equal(t, "v2", r.getActiveName())
	}
}

func TestRollbackWaitsForTheRepairOfItsImage(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	r.installVersion("v1")
	r.superviseUntilIdle()
	r.installVersion("v2")
	r.damageVersion("v1", true)
	r.runStep(assert.AnError)
	r.superviseUntilIdle()
	require.Equal(t, "v2", r.getActiveName())

	r.repairImages()
	r.superviseUntilIdle()
	require.Equal(t, "v1", r.getActiveName())
}

func TestUnfinishedActivationOfARefusedImageReturnsToTheFallback(t *testing.T) {
	t.Parallel()
	causes := map[string]func(*guardedRobot){
		"damage":     func(r *guardedRobot) { r.damageVersion("v2", false) },
		"withdrawal": func(r *guardedRobot) { r.rollBack(); r.releaseVersion("v3") },
	}
	for name, refuseImage := range causes {
		for _, isManual := range []bool{false, true} {
			r := newGuardedRobot(t)
			r.installVersion("v1")
			r.superviseUntilIdle()
			r.installVersion("v2")
			r.isManual = isManual
			r.restartAgent()
			refuseImage(r)
			r.superviseUntilIdle()
			require.Equal(t, "v1", r.getActiveName(), name)
		}
	}
}

func TestTagThatIsFollowedAgainRunsNoStepOfItsWithdrawnVersion(t *testing.T) {
	t.Parallel()
	r := newGuardedRobot(t)
	for _, name := range []string{"v1", "v2"} {
		r.installVersion(name)
		r.superviseUntilIdle()
	}
	r.rollBack()
	r.releaseVersion("v3")
	r.followOtherTagAndReturn()
	r.superviseUntilIdle()

	status := r.getStatus()
	require.False(t, status.NeedsStep())
	_, reason := status.DescribeWait()
	require.Contains(t, reason, "is withdrawn")
}
