package lease

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// minReferencedBytes is where copying the parts for each site costs more than an edge's lookups and its one fetch.
const minReferencedBytes = 8 << 10

// replacePartsWithReferences lets an edge fetch the parts of pushed.Response once for all its sites.
func replacePartsWithReferences(pushed *protocol.PushedPlan) {
	response := pushed.Response
	if response.CountInlineBytes() < minReferencedBytes {
		return
	}
	var descriptors []protocol.Descriptor
	for _, signed := range append([]protocol.Signed[protocol.Descriptor]{response.Recipe}, response.Bundles...) {
		descriptor, _ := signed.DecodeUnverified() // This process has just encoded it.
		descriptors = append(descriptors, descriptor)
	}

	references := make([]protocol.PartRequest, len(response.Parts))
	for index, content := range response.Parts {
		// Each part is described, so only equal sizes need a digest.
		candidates := slices.DeleteFunc(slices.Clone(descriptors), func(other protocol.Descriptor) bool { return other.Part.Size != int64(len(content)) })
		if len(candidates) > 1 {
			digest := object.ComputeDigest(content)
			candidates = slices.DeleteFunc(candidates, func(other protocol.Descriptor) bool { return other.Part.Digest != digest })
		}
		if len(candidates) == 0 {
			return
		}
		references[index] = protocol.PartRequest{Part: candidates[0].Part.Digest, Plan: candidates[0].Plan, Index: candidates[0].Index}
	}
	pushed.PartReferences, response.Parts = references, nil
}
