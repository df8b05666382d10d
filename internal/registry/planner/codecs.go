package planner

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// errUnsupportedCodec passes a job to the next node during an upgrade. With fewer codecs, this node would cache a
// larger result for every site.
var errUnsupportedCodec = protocol.Errorf(protocol.CodeUnavailable, "the release of this node lacks a codec of the plan")

// selectCodecs returns the supported codecs and options among ids.
func selectCodecs(ids []uint8) []bundle.Codec {
	return slices.DeleteFunc(bundle.ListCodecs(true), func(codec bundle.Codec) bool { return !slices.Contains(ids, uint8(codec)) })
}

// convertCodecs returns the codecs with the given IDs, whether or not they are supported.
func convertCodecs(ids []uint8) (codecs []bundle.Codec) {
	for _, id := range ids {
		codecs = append(codecs, bundle.Codec(id))
	}
	return codecs
}

// requireCodecs returns the codecs with the given distinct IDs, or errUnsupportedCodec.
func requireCodecs(ids []uint8) ([]bundle.Codec, error) {
	if codecs := selectCodecs(ids); len(codecs) == len(ids) {
		return codecs, nil
	}
	return nil, errUnsupportedCodec
}

// reduceCodecs returns those of codecs that tier permits.
func reduceCodecs(codecs []bundle.Codec, tier encodingTier) []bundle.Codec {
	return slices.DeleteFunc(slices.Clone(codecs), func(codec bundle.Codec) bool {
		isPermitted := tier < tierUnexpanded || codec == bundle.CodecZstd || (tier == tierUnexpanded && codec == bundle.CodecDelta)
		return !isPermitted
	})
}
