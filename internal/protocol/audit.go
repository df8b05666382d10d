package protocol

// ListAuditEntries returns the retained changes, oldest first.
var ListAuditEntries = NewRoute[Empty, []AuditEntry]("audit", ScopeAdmin)

// Actor is who made a change. It is zero for the registry itself, and in records of release 1.
type Actor struct {
	TokenID string `cbor:"1,keyasint,omitempty" json:"token_id,omitempty"`
	Scope   Scope  `cbor:"2,keyasint,omitempty" json:"scope,omitempty"`
	// Description is that of the token, which may since have been deleted.
	Description string `cbor:"3,keyasint,omitempty" json:"description,omitempty"`
}

// String returns the token's ID and description, or "-".
func (a Actor) String() string {
	switch {
	case a.TokenID == "":
		return "-"
	case a.Description == "":
		return a.TokenID
	default:
		return a.TokenID + " (" + a.Description + ")"
	}
}

// AuditEntry describes one transaction.
type AuditEntry struct {
	UnixTime int64         `cbor:"1,keyasint" json:"unix_time"`
	Actor    Actor         `cbor:"2,keyasint" json:"actor"`
	Changes  []AuditChange `cbor:"3,keyasint" json:"changes"`
}

// AuditChange describes the change of one record.
type AuditChange struct {
	// Kind is tag, version, token, robot, site, uplink, activation, retention, webhook, schedule, node or restore.
	Kind   string `cbor:"1,keyasint" json:"kind"`
	Name   string `cbor:"2,keyasint" json:"name"`
	Detail string `cbor:"3,keyasint" json:"detail"`
}
