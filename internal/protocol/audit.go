package protocol

import "cmp"

// ListAuditEntries returns the retained changes, oldest first.
var ListAuditEntries = NewRoute[Empty, []AuditEntry]("audit", ScopeAdmin)

// Actor is who made a change. It is zero for the registry itself, and in records of release 1.
type Actor struct {
	TokenID string `cbor:"1,keyasint,omitempty" json:"token_id,omitempty"`
	Scope   Scope  `cbor:"2,keyasint,omitempty" json:"scope,omitempty"`
	// Description is that of the token, which may since have been deleted.
	Description string `cbor:"3,keyasint,omitempty" json:"description,omitempty"`
	// Identity is RULE:SUBJECT if the token is from a login. Description is then the Identity.Name.
	Identity string `cbor:"110,keyasint,omitempty" json:"identity,omitempty"`
}

// String returns the identity or else the token's ID, and the description, or "-".
func (a Actor) String() string {
	name := cmp.Or(a.Identity, a.TokenID, "-")
	if a.Description == "" {
		return name
	}
	return name + " (" + a.Description + ")"
}

// AuditEntry describes one transaction.
type AuditEntry struct {
	UnixTime int64         `cbor:"1,keyasint" json:"unix_time"`
	Actor    Actor         `cbor:"2,keyasint" json:"actor"`
	Changes  []AuditChange `cbor:"3,keyasint" json:"changes"`
}

// AuditChange describes the change of one record.
type AuditChange struct {
	// Kind is tag, version, token, oidc, robot, site, uplink, activation, retention, webhook, schedule, node or restore.
	Kind   string `cbor:"1,keyasint" json:"kind"`
	Name   string `cbor:"2,keyasint" json:"name"`
	Detail string `cbor:"3,keyasint" json:"detail"`
}
