package fleet

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// layerLookup returns the layers of a version, or nil if they are unknown.
type layerLookup func(version protocol.Reference) []object.Info

func (s *Service) newLayerLookup(ctx context.Context) layerLookup {
	known := map[protocol.Reference][]object.Info{}
	return func(version protocol.Reference) []object.Info {
		if _, found := known[version]; !found {
			record, _ := s.store.Versions.Table().Get(ctx, version.String()) // A failure only lowers an estimate.
			known[version] = record.Value.ListLayers()
		}
		return known[version]
	}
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
