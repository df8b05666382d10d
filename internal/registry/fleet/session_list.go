package fleet

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// sessionList has the latest session of each Grant.Key, and is immutable. It is encoded as a map. In memory, a map with the
// usual single entry takes eight times the bytes, and a node holds a list for each site and node.
type sessionList []keyedSession

type keyedSession struct {
	key string
	sessionActivity
}

// getSession returns zero if key has no session.
func (l sessionList) getSession(key string) sessionActivity {
	for index := range l {
		if l[index].key == key {
			return l[index].sessionActivity
		}
	}
	return sessionActivity{}
}

// replaceSession returns a copy of l in which key has session.
func (l sessionList) replaceSession(key string, session sessionActivity) sessionList {
	index := slices.IndexFunc(l, func(other keyedSession) bool { return other.key == key })
	if index < 0 {
		return slices.Concat(l, sessionList{{key, session}})
	}
	return slices.Concat(l[:index], sessionList{{key, session}}, l[index+1:])
}

// MarshalCBOR implements cbor.Marshaler.
func (l sessionList) MarshalCBOR() ([]byte, error) {
	sessions := make(map[string]*sessionActivity, len(l))
	for index := range l {
		sessions[l[index].key] = &l[index].sessionActivity
	}
	return protocol.Marshal(sessions), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *sessionList) UnmarshalCBOR(data []byte) error {
	var sessions map[string]*sessionActivity // Pointers keep the temporary map small.
	err := protocol.Unmarshal(data, &sessions)
	*l = nil
	for key, session := range sessions {
		if session != nil {
			*l = append(*l, keyedSession{key, *session})
		}
	}
	return err
}
