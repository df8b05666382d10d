package distribution

import (
	"context"
	"time"

	"github.com/opencontainers/go-digest"
)

// maxPinHolderCount limits record.HeldPins. The pins of further holders only expire.
const maxPinHolderCount = 64

// listedHolderSuffix follows the repository in the holder of a pin on a manifest that an index of that repository already
// lists. A client that pushes an index under a second name repeats its children, and only that index releases their pins.
const listedHolderSuffix = " listed"

// selectManifestHolder returns the holder for a pin of child in repository.
func (s *Service) selectManifestHolder(ctx context.Context, repository string, child digest.Digest) (string, error) {
	isListed, err := s.hasIndex(ctx, repository, child)
	if isListed {
		return repository + listedHolderSuffix, err
	}
	return repository, err
}

func (r *record) isPinned(uptime time.Duration) bool {
	hasRecentPin := r.PinCount > 0 && uptime-r.PinUptime < pinDuration
	return r.hasRelease1Pin() || hasRecentPin
}

// hasRelease1Pin reports a pin whose age is unknown until convertRelease1Pins.
func (r *record) hasRelease1Pin() bool {
	return r.PinCount > 0 && r.PinUptime == 0 && r.PinUnixTime != 0
}

// preparePin returns the modification that pins a record now. holder is as in record.HeldPins.
func (s *Service) preparePin(ctx context.Context, holder string) (pin func(*record), err error) {
	uptime, err := s.Metadata.Clock.GetUptime(ctx)
	return func(r *record) {
		if !r.isPinned(uptime) {
			r.PinCount, r.HeldPins = 0, nil
		}
		r.PinCount, r.PinUptime, r.PinUnixTime = r.PinCount+1, max(uptime, 1), time.Now().Unix()
		if r.HeldPins == nil {
			r.HeldPins = map[string]int{}
		}
		if r.HeldPins[holder] > 0 || len(r.HeldPins) < maxPinHolderCount {
			r.HeldPins[holder]++
		}
	}, err
}

// pinRecord pins a record for holder. It also calls addGrant, unless grant is empty.
func (s *Service) pinRecord(ctx context.Context, holder, grant, key string) (record, error) {
	pin, err := s.preparePin(ctx, holder)
	if err != nil {
		return record{}, err
	}
	return s.rewriteRecord(ctx, key, func(value *record) {
		if pin(value); grant != "" {
			value.addGrant(ctx, grant)
		}
	})
}

// releasePin removes one pin of holder, with or without listedHolderSuffix, if it has any.
func (r *record) releasePin(holder string) {
	if r.HeldPins[holder] == 0 {
		holder += listedHolderSuffix
	}
	if r.HeldPins[holder] == 0 {
		return
	}
	r.PinCount = max(r.PinCount-1, 0)
	if r.HeldPins[holder]--; r.HeldPins[holder] == 0 {
		delete(r.HeldPins, holder)
	}
}

// releasePins calls releasePin for each record. A failure only delays its collection.
func (s *Service) releasePins(ctx context.Context, holder string, keys []string) {
	_, err := mapRecords(ctx, keys, func(ctx context.Context, key string) (record, error) {
		return s.rewriteRecord(ctx, key, func(value *record) { value.releasePin(holder) })
	})
	if err != nil {
		s.Logger.Debug("cannot release the pins of a push", "error", err)
	}
}
