package coordinator

import "github.com/wisp-registry/wisp/internal/protocol"

// ImportResolution treats a tag record from an archive like one that a peer relayed.
func (c *Coordinator) ImportResolution(resolution protocol.Resolution) { c.queueTags(resolution) }

// CanImport reports whether the record of an archive may move its tag. Only the registry can end a pin or a staged rollout.
func (c *Coordinator) CanImport(record protocol.TagRecord) bool {
	known := c.Snapshot().Tags[record.Reference()].Record
	return record.Site == "" && known.Site == "" && record.CheckFollows(known) == nil && record.Sequence >= c.minSequences[record.Reference()]
}
