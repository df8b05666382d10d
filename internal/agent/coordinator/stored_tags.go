package coordinator

import (
	"cmp"
	"errors"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// loadTags resets the tags whose records are invalid or of another cluster. A record that was read for another site
// does not apply, even if it names no site, because this site may be pinned. It stays as a lower bound until it is replaced.
func (c *Coordinator) loadTags() (map[protocol.Reference]Release, error) {
	if c.config.Site != "" {
		_ = c.config.Store.SetIdentity(c.config.Site, c.config.RobotKey) // The store's next write repeats it.
	}
	records, err := c.config.Store.ListTags()
	if err != nil {
		return nil, err
	}

	for name, minSequence := range c.config.MinSequences {
		if reference, err := protocol.ParseReference(name); err == nil {
			c.minSequences[reference] = minSequence
		}
	}
	tags := map[protocol.Reference]Release{}
	for name, stored := range records {
		release, err := c.decodeStoredRecord(name, stored.Signed)
		switch storedSite := cmp.Or(release.Record.Site, stored.Site); {
		case err != nil:
			c.config.Logger.Warn("discard a stored tag record", "reference", name, "error", err)
			c.resetStoredTag(name, func() error { return c.config.Store.ResetTag(name) })
		case storedSite != "" && storedSite != c.config.Site:
			minSequence := release.Record.GetEventSequence()
			c.minSequences[release.Reference] = max(c.minSequences[release.Reference], minSequence)
			// The sequence of an override may name another version at this site.
			c.resetStoredTag(name, func() error { return c.config.Store.ClearSequencesAbove(name, minSequence) })
		default:
			if proof, err := c.decodeStoredRecord(name, stored.SignedProof); err == nil {
				release.proof = &proof
			}
			if tags[release.Reference] = release; stored.Version != release.Digest {
				c.resetStoredTag(name, func() error { return c.replaceOwnVersion(release) })
			}
		}
	}
	return tags, nil
}

// replaceOwnVersion stores release in place of what another key got from the same record, as on a copy of a selected robot's disk.
func (c *Coordinator) replaceOwnVersion(release Release) error {
	name := release.Reference.String()
	if err := c.config.Store.ClearSequencesAbove(name, release.Record.GetEventSequence()); err != nil {
		return err
	}
	_, err := c.config.Store.RecordTag(name, c.buildStoredRecord(release, release.proof))
	return err
}

// resetStoredTag leaves a failed reset to PersistRelease, so that an agent starts with a full disk.
func (c *Coordinator) resetStoredTag(name string, reset func() error) {
	if reset() != nil {
		c.failedResets[name] = reset
	}
}

func (c *Coordinator) decodeStoredRecord(name string, signed []byte) (Release, error) {
	var resolution protocol.Resolution
	reference, err := protocol.ParseReference(name)
	if err = errors.Join(err, protocol.Unmarshal(signed, &resolution)); err != nil {
		return Release{}, err
	}
	release, err := VerifyResolution(reference, resolution, c.config.Trust.GetTrust().WithRetiredKeys())
	return c.ApplyOverride(release), err
}
