package manifest

import (
	"time"

	"github.com/wisp-registry/wisp/internal/wire"
)

const nanosecondsPerSecond = int64(time.Second)

// timestamp is a Unix time or the difference of two. Unlike time.Duration, it spans every valid mtime.
type timestamp struct {
	seconds     int64
	nanoseconds int64 // 0 <= nanoseconds < nanosecondsPerSecond
}

func newTimestamp(value time.Time) timestamp {
	return timestamp{value.Unix(), int64(value.Nanosecond())}
}

func (t timestamp) toTime() time.Time { return time.Unix(t.seconds, t.nanoseconds).UTC() }

func (t timestamp) addOffset(other timestamp) timestamp {
	sum := t.nanoseconds + other.nanoseconds
	return timestamp{t.seconds + other.seconds + sum/nanosecondsPerSecond, sum % nanosecondsPerSecond}
}

func (t timestamp) computeDifference(other timestamp) timestamp {
	return t.addOffset(timestamp{-other.seconds - 1, nanosecondsPerSecond - other.nanoseconds})
}

func writeTimestamp(output *wire.Writer, value timestamp) {
	output.WriteSigned(value.seconds)
	output.WriteUnsigned(value.nanoseconds)
}

func readTimestamp(input *wire.Reader) timestamp {
	return timestamp{input.ReadSigned(), input.ReadUnsigned(nanosecondsPerSecond - 1)}
}
