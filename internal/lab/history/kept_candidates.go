package history

import "slices"

// KeptCandidate belongs to a pause that returns a site to the tag's version, except for Robots, which must see Digest.
type KeptCandidate struct {
	Digest string   `json:"digest"`
	Robots []string `json:"robots"`
}

// translateKeptCandidates returns h with one expected digest for each sequence. In the results of a robot that keeps a candidate,
// it exchanges that and the site's version, so either is a violation on the wrong robot. A robot that has lost its disk has another key,
// and may see the site's version.
func (h History) translateKeptCandidates() History {
	translated := slices.Clone(h)
	for _, pause := range h.selectWhere(func(operation Operation) bool { return len(operation.Kept.Robots) > 0 }) {
		for index, result := range h {
			if result.Reference != pause.Reference || result.Sequence != pause.Sequence || !slices.Contains(pause.Kept.Robots, result.Client) {
				continue
			}
			hasLostDisk := slices.ContainsFunc(h, func(fault Operation) bool {
				return (fault.Fault.IsDiskLoss || fault.Fault.IsDamage) && slices.Contains(fault.Fault.Targets, result.Client) && fault.Start.Before(result.End)
			})
			if result.Digest == pause.Kept.Digest {
				translated[index].Digest = pause.Digest
			} else if result.Digest == pause.Digest && !hasLostDisk {
				translated[index].Digest = pause.Kept.Digest
			}
		}
	}
	return translated
}
