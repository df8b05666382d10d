package notify

import (
	"hash/maphash"
	"sync"
)

// bucketCount makes a Broadcast wake about one unrelated waiter at 4,000 waiters.
const bucketCount = 4096

var bucketSeed = maphash.MakeSeed()

// KeyedSignal has a Signal for each key, so that a change wakes only those who wait for it. Keys may share a Signal,
// which keeps its size constant. The zero value is ready.
type KeyedSignal struct {
	once    sync.Once
	buckets []Signal
}

// Get returns the Signal of key.
func (k *KeyedSignal) Get(key string) *Signal {
	k.once.Do(func() { k.buckets = make([]Signal, bucketCount) })
	return &k.buckets[maphash.String(bucketSeed, key)%bucketCount]
}
