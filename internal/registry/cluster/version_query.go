package cluster

import (
	"sync/atomic"
	"time"

	"go.uber.org/zap/zapcore"
)

// An etcd leader asks each member for its version, pauses for 4 seconds, and repeats that. The query of a silent member
// takes 6 seconds and cannot be canceled, and a stop waits for it. Only etcd's log tells when it has ended.
const (
	versionQueryFailureMessage = "failed to get version"
	versionQueryPause          = 3 * time.Second
	maxVersionQueryInterval    = 12 * time.Second
)

// versionQueryObserver is a log destination that only records when a query has failed.
type versionQueryObserver struct {
	zapcore.Core
	failureTime *atomic.Pointer[time.Time]
}

func (versionQueryObserver) Enabled(level zapcore.Level) bool { return level == zapcore.WarnLevel }

func (o versionQueryObserver) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == versionQueryFailureMessage {
		o.failureTime.Store(new(time.Now()))
	}
	return checked
}

// canStopQuickly is false while a version query may be waiting for a silent member, and for a nil instance.
func (i *etcdInstance) canStopQuickly() bool {
	if i == nil {
		return false
	}
	failureTime := i.versionQueryFailureTime.Load()
	return failureTime == nil || time.Since(*failureTime) < versionQueryPause || time.Since(*failureTime) > maxVersionQueryInterval
}
