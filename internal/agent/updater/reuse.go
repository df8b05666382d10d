package updater

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// decodeSharedParts puts the files of some bundles of another plan among the bases of d, from where all robots can copy
// them. A file that cannot be decoded is missing in the next search.
func (d *download) decodeSharedParts(ctx context.Context, shared protocol.SharedParts) error {
	source := d.config.Transfers.FindTransfer(shared.Plan)
	if source == nil || slices.Contains(d.reusedPlans, shared.Plan) {
		return nil
	}

	update, err := d.bases.prepareUpdate(ctx, source)
	if update != nil {
		_, err = update.Apply(ctx, func(ctx context.Context, index int) (io.ReadCloser, error) {
			if !shared.Parts.HasSegment(index+1, 0) {
				return nil, fmt.Errorf("%w: the bundle is not downloaded", object.ErrCorrupt) // Apply continues with the others.
			}
			return source.OpenPart(ctx, index+1)
		}, d.bases, d.bases)
	}
	if err != nil && !isContentUnavailable(err) {
		return err
	}

	d.reusedPlans = append(d.reusedPlans, shared.Plan)
	return nil
}
