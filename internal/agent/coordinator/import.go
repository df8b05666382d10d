package coordinator

import "github.com/wisp-registry/wisp/internal/protocol"

// ImportResolution treats a tag record from an archive like one that a peer relayed.
func (c *Coordinator) ImportResolution(resolution protocol.Resolution) { c.queueTags(resolution) }
