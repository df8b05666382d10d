package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// siteRecord is the last reported state of a site's robots. It is written only when that state changes.
type siteRecord struct {
	Robots map[string]robotRecord `cbor:"1,keyasint,omitempty"`
}

type robotRecord struct {
	State protocol.RobotState `cbor:"1,keyasint"`
	// ReadyTimes has, for each of State.Images, the Unix time of the first report of its version.
	ReadyTimes []int64 `cbor:"2,keyasint,omitempty"`
	// OfflineTime is the Unix time at which State.IsOffline was set.
	OfflineTime    int64 `cbor:"3,keyasint,omitempty"`
	LayerPullBytes int64 `cbor:"4,keyasint,omitempty"`
	// PreviousVersions were replaced by the latest update of each repository. The robot still holds them.
	PreviousVersions []protocol.Reference `cbor:"5,keyasint,omitempty"`
	// IsReported is false only in the zero value.
	IsReported bool `cbor:"6,keyasint"`
}

// layerLookup returns the layers of a version, or nil if they are unknown.
type layerLookup func(version protocol.Reference) []object.Info

// ReportStatus replaces the state of the robots that groups names. If isComplete, all others are offline.
func (s *Service) ReportStatus(ctx context.Context, site string, groups []protocol.StatusGroup, isComplete bool) error {
	reported := map[string]protocol.RobotState{}
	for _, group := range groups {
		for _, robot := range group.Robots {
			reported[robot] = group.State
		}
	}
	findLayers, now := s.newLayerLookup(ctx), time.Now().Unix()
	_, err := s.sites.table.Update(ctx, site, func(current siteRecord) siteRecord {
		robots := map[string]robotRecord{}
		for name, robot := range current.Robots {
			state := robot.State
			state.IsOffline = state.IsOffline || isComplete
			robots[name] = robot.applyState(state, now, findLayers)
		}
		for name, state := range reported {
			robots[name] = current.Robots[name].applyState(state, now, findLayers)
		}
		return siteRecord{robots}
	})
	return err
}

func (s *Service) newLayerLookup(ctx context.Context) layerLookup {
	known := map[protocol.Reference][]object.Info{}
	return func(version protocol.Reference) []object.Info {
		if _, found := known[version]; !found {
			record, _ := s.store.Versions().Get(ctx, version.String()) // A failure only lowers an estimate.
			known[version] = record.Value.Layers
		}
		return known[version]
	}
}

func (r robotRecord) applyState(state protocol.RobotState, now int64, findLayers layerLookup) robotRecord {
	next := r
	next.State, next.ReadyTimes, next.IsReported = state, slices.Repeat([]int64{now}, len(state.Images)), true
	if state.IsOffline && !r.State.IsOffline {
		next.OfflineTime = now
	}
	for index, image := range state.Images {
		if old, found := r.State.FindImage(image.Reference); found && r.State.Images[old].Digest == image.Digest {
			next.ReadyTimes[index] = r.ReadyTimes[old]
		}
	}
	// The images of a first report may come from a seed archive, so they are not counted.
	if before, after := listVersions(r.State), listVersions(state); r.IsReported && !slices.Equal(before, after) {
		next.LayerPullBytes += measureLayerPull(slices.Concat(before, r.PreviousVersions), after, findLayers)
		next.PreviousVersions = updatePreviousVersions(r.PreviousVersions, before, after)
	}
	return next
}

func updatePreviousVersions(previous, before, after []protocol.Reference) []protocol.Reference {
	replaced := slices.DeleteFunc(slices.Clone(before), func(version protocol.Reference) bool { return slices.Contains(after, version) })
	return append(slices.DeleteFunc(slices.Clone(previous), func(old protocol.Reference) bool {
		return slices.ContainsFunc(replaced, func(version protocol.Reference) bool { return version.Repository == old.Repository })
	}), replaced...)
}

func listVersions(state protocol.RobotState) (versions []protocol.Reference) {
	for _, image := range state.Images {
		versions = append(versions, protocol.Reference{Repository: image.Reference.Repository, Digest: image.Digest})
	}
	return versions
}

// measureLayerPull returns the size of the layers of targets that are not layers of held.
func measureLayerPull(held, targets []protocol.Reference, findLayers layerLookup) (size int64) {
	isHeld := map[object.Digest]bool{}
	for index, version := range slices.Concat(held, targets) {
		for _, layer := range findLayers(version) {
			if index >= len(held) && !isHeld[layer.Digest] {
				size += layer.Size
			}
			isHeld[layer.Digest] = true
		}
	}
	return size
}
