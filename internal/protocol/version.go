package protocol

// SessionVersion is the version of the site session that each side states in its first frame. Release 1 states none.
const SessionVersion = 2

// Release 1 has other download routes, so a site whose leader and node differ in that respect waits, with one of
// these reasons.
const (
	OutdatedAgentReason    = "this robot runs release 1, which cannot download from this registry: upgrade its agent"
	OutdatedRegistryReason = "a registry node runs release 1, from which this agent cannot download: upgrade the registry"
)
