package site

import (
	"reflect"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// The site's images change for a while after a download, as robots install and collect. Any other change, such as
	// a robot that leaves Wi-Fi coverage, is worth a message only after idleOfferInterval.
	settlingPeriod                           = 30 * time.Second
	settlingOfferInterval, idleOfferInterval = time.Second, 5 * time.Minute
)

// offering is the state of the standing credit, against which the registry sends a plan with each tag move.
type offering struct {
	offer protocol.PlanOffer
	// offerTime is when offer last changed, and completionTime when a download last finished.
	offerTime, completionTime time.Duration
}

// updateOffer changes the offer when that is due.
func (l *leader) updateOffer() {
	offer := l.buildOffer()
	if isOfferCurrent(l.offer, offer) {
		return
	}

	interval := idleOfferInterval
	if l.now < l.completionTime+settlingPeriod {
		interval = settlingOfferInterval
	}
	isWithdrawn := offer.InlineBytes < l.offer.InlineBytes && slices.ContainsFunc(l.downloads, (*download).isRecorded)
	if l.offerTime == 0 || isWithdrawn || l.isDue(l.offerTime+interval) {
		l.offer, l.offerTime = offer, l.now
	}
}

func (l *leader) buildOffer() (offer protocol.PlanOffer) {
	if l.hasAbsentHolders() {
		return offer
	}

	followerCounts := map[protocol.Reference]int{}
	for index := range l.view {
		for _, tag := range l.view[index].FollowedTags {
			if target := (protocol.OfferedTarget{Reference: tag, Platform: l.view[index].Agent.Platform}); !slices.Contains(offer.Targets, target) {
				offer.Targets = append(offer.Targets, target)
			}
			followerCounts[tag]++
		}
	}
	bases, isExhaustive := l.view.ListBases("")
	if !isExhaustive || len(offer.Targets) == 0 || len(offer.Targets) > protocol.MaxOfferedTargets {
		return protocol.PlanOffer{}
	}

	slices.SortFunc(bases, object.Digest.Compare)
	if offer.Bases, offer.Codecs = bases, l.view.ListCommonCodecs(); !l.allowsInlineBytes() {
		offer.Targets, offer.PredictedTargets = nil, offer.Targets
		return offer
	}
	for _, target := range offer.Targets {
		offer.FollowerCounts = append(offer.FollowerCounts, followerCounts[target.Reference])
	}
	offer.InlineBytes = protocol.MaxInlineBytes
	if len(offer.Targets) == 1 && slices.ContainsFunc(l.downloads, func(d *download) bool { return d.isActive && d.isRecorded() }) {
		offer.InlineBytes = 0 // No other tag can overtake that download, so it gets the whole window.
	}
	return offer
}

// isOfferCurrent reports whether sent equals offer, except for lower FollowerCounts. Those cost at most a round trip at a site with
// pinned robots, and a message for each robot that returns would cost every idle site.
func isOfferCurrent(sent, offer protocol.PlanOffer) bool {
	isSufficient := slices.EqualFunc(sent.FollowerCounts, offer.FollowerCounts, func(sentCount, count int) bool { return sentCount <= count })
	offer.FollowerCounts = sent.FollowerCounts
	return isSufficient && reflect.DeepEqual(offer, sent)
}

// allowsInlineBytes reports whether the uplink policy allows a burst.
func (l *leader) allowsInlineBytes() bool {
	return l.policy.HoldReason == "" && l.policy.BitsPerSecond == 0
}

// countReservedBytes returns the part of the window that the registry may fill with the parts of small plans.
func (l *leader) countReservedBytes() (byteCount int64) {
	for _, update := range l.possibleRecords {
		byteCount = max(byteCount, update.Offer.InlineBytes)
	}
	for _, d := range l.downloads {
		byteCount += d.reservedBytes
	}
	return byteCount
}

// reserveInlineBytes lets the response to request carry a small plan whole, which saves a round trip. It reports
// whether the window has the room. Until it has, credits leave what becomes free.
func (l *leader) reserveInlineBytes(d *download, request *protocol.PlanRequest) (isReserved bool) {
	if len(d.awaitedHolders) > 0 || !l.allowsInlineBytes() || l.view[0].DiskFailure != "" {
		return true
	}

	d.reservedBytes, request.InlineBytes = protocol.MaxInlineBytes, protocol.MaxInlineBytes
	usedBytes := l.countUsedBytes()
	for _, other := range l.downloads {
		if other != d && !other.hasJob {
			usedBytes -= other.reservedBytes // That download waits too.
		}
	}
	return usedBytes <= WindowSize
}
