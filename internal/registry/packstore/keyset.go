package packstore

import (
	"maps"
	"slices"
	"sync"
)

// keySet is a work list of catalog keys. The zero value is empty. It is safe for concurrent use.
type keySet struct {
	mutex sync.Mutex
	keys  map[string]struct{}
}

func (k *keySet) addKey(key string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.keys == nil {
		k.keys = map[string]struct{}{}
	}
	k.keys[key] = struct{}{}
}

// takeKeys empties the set and returns its keys in order.
func (k *keySet) takeKeys() []string {
	k.mutex.Lock()
	keys := k.keys
	k.keys = nil
	k.mutex.Unlock()
	return slices.Sorted(maps.Keys(keys))
}
