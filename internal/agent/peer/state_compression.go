package peer

import (
	"bytes"
	"fmt"
	"io"

	"github.com/klauspost/compress/flate"
)

// After an update of the site, each follower sends its new state to every other one with a heartbeat. Most of that state equals
// the previous one. See journal/site-network.md.

// maxStateSize is the limit of SetState.
const maxStateSize = 1 << 20

// compressStates moves to u.CompressedStates each state that is shorter with its value in previousStates as the dictionary.
func (u *update) compressStates(previousStates map[string][]byte) {
	for topic, value := range u.States {
		if len(previousStates[topic]) == 0 {
			continue
		}
		var compressed bytes.Buffer
		if err := flate.StatelessDeflate(&compressed, value, true, previousStates[topic]); err != nil || compressed.Len() >= len(value) {
			continue
		}
		if u.CompressedStates == nil {
			u.CompressedStates = map[string][]byte{}
		}
		u.CompressedStates[topic] = compressed.Bytes()
		delete(u.States, topic)
	}
}

// decompressStates reverts compressStates.
func (u *update) decompressStates(previousStates map[string][]byte) error {
	for topic, compressed := range u.CompressedStates {
		value, err := io.ReadAll(io.LimitReader(flate.NewReaderDict(bytes.NewReader(compressed), previousStates[topic]), maxStateSize+1))
		if err != nil {
			return fmt.Errorf("decompress the state of topic %q: %w", topic, err)
		}
		if len(value) > maxStateSize {
			return fmt.Errorf("the state of topic %q exceeds the limit of %d bytes", topic, maxStateSize)
		}
		if u.States == nil {
			u.States = map[string][]byte{}
		}
		u.States[topic] = value
	}
	return nil
}
