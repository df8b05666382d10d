package fleet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// reconnectTimeout is how long a site counts as online after its session has ended.
	reconnectTimeout = 15 * time.Second
	// maxClockSkew is how far in the future a time may be. A later one comes from a wrong clock, and is unknown.
	maxClockSkew = time.Minute
)

// siteActivity is what one node, or after addActivity all nodes, observed of a site.
type siteActivity struct {
	TotalBytes int64 `cbor:"1,keyasint"`
	// monthlyCounter has metered parts of TotalBytes.
	monthlyCounter
	ContactTime int64       `cbor:"4,keyasint"`
	Sessions    sessionList `cbor:"7,keyasint,omitzero"`

	// version is the nodeActivity.version of the latest change.
	version uint64
	// processBytes is the part of TotalBytes that this process has counted.
	processBytes int64
}

// siteCounts has the byte counts of a siteActivity, under the same keys.
type siteCounts struct {
	TotalBytes int64 `cbor:"1,keyasint"`
	monthlyCounter
}

// sessionActivity describes a leader's session.
type sessionActivity struct {
	Order       grantOrder `cbor:"1,keyasint"`
	ContactTime int64      `cbor:"2,keyasint"`
	IsOpen      bool       `cbor:"3,keyasint,omitempty"`
	CloseTime   int64      `cbor:"4,keyasint,omitempty"`
	// Download is nil unless one runs.
	Download *protocol.DownloadStatus `cbor:"5,keyasint,omitempty"`
	// Transport is the latest that the leader has reported.
	Transport protocol.Transport `cbor:"42,keyasint,omitzero"`
}

func (a sessionActivity) isOnline(now time.Time) bool {
	return a.IsOpen || isRecent(a.CloseTime, now, reconnectTimeout)
}

func isRecent(unixTime int64, now time.Time, maxAge time.Duration) bool {
	return now.Sub(time.Unix(validateTime(unixTime, now), 0)) < maxAge
}

// validateTime returns 0 for a time in the future.
func validateTime(unixTime int64, now time.Time) int64 {
	if unixTime > now.Add(maxClockSkew).Unix() {
		return 0
	}
	return min(unixTime, now.Unix())
}

// addBytes counts traffic in month.
func (a *siteActivity) addBytes(byteCount int64, month string) {
	a.addToMonth(month, byteCount)
	a.TotalBytes += byteCount
	a.processBytes += byteCount
}

// recoverBytes adds what the node's previous process counted after its last checkpoint. It is idempotent.
func (a *siteActivity) recoverBytes(previous siteCounts) {
	lostBytes := max(previous.TotalBytes+a.processBytes-a.TotalBytes, 0)
	if lostBytes == 0 {
		return
	}
	a.TotalBytes += lostBytes
	latestMonth := max(a.Month, previous.Month)
	a.addToMonth(previous.Month, min(lostBytes, previous.MonthBytes))
	a.addToMonth(latestMonth, 0)
}

// setSession replaces the session of key, unless that is a later one.
func (a *siteActivity) setSession(key string, session sessionActivity) {
	if a.Sessions.getSession(key).Order.compare(session.Order) <= 0 {
		a.Sessions = a.Sessions.replaceSession(key, session)
	}
}

// closeSessions returns a without the sessions' claims to be open.
func (a siteActivity) closeSessions() siteActivity {
	a.Sessions = slices.Clone(a.Sessions)
	for index := range a.Sessions {
		a.Sessions[index].IsOpen, a.Sessions[index].Download = false, nil
	}
	return a
}

// addActivity merges the activity of another node into a, whose Month it keeps.
func (a *siteActivity) addActivity(other siteActivity, now time.Time) {
	a.TotalBytes += other.TotalBytes
	a.MonthBytes += other.getMonthBytes(a.Month)
	a.ContactTime = max(a.ContactTime, validateTime(other.ContactTime, now))

	if len(a.Sessions) == 0 {
		a.Sessions = other.Sessions
		return
	}
	for _, session := range other.Sessions {
		if session.IsOpen || a.Sessions.getSession(session.key).Order != session.Order {
			a.setSession(session.key, session.sessionActivity)
		}
	}
}

// nodeActivity is the activity that one node has observed.
type nodeActivity struct {
	sites map[string]siteActivity
	// version counts the changes of sites in the node's process, which incarnation identifies.
	incarnation, version uint64
	// The remaining fields are those of other nodes. endpoint is empty for a node that has left the cluster.
	endpoint  string
	isPolling bool
	// nodeTime was the node's clock at the monotonic time pollTime.
	nodeTime, pollTime time.Time
	// polledCounts has the byte counts that polls have returned; sites may also have a later process's checkpoint.
	// previousCounts is the next activityCursor.PreviousCounts.
	polledCounts, previousCounts map[string]siteCounts
}

// activityTable holds the activity of all nodes. It is safe for concurrent use.
type activityTable struct {
	mutex     sync.RWMutex
	nodes     map[string]*nodeActivity
	self      *nodeActivity
	startTime time.Time
	// savedVersion is the version of self that its checkpoint holds.
	savedVersion uint64
	// savedBytes has the TotalBytes that this process has saved, by site. Only saveActivity uses it and remainingIncrementCount.
	savedBytes              map[string]int64
	remainingIncrementCount int
}

func newActivityTable(nodeName string) *activityTable {
	t := &activityTable{nodes: map[string]*nodeActivity{}, savedBytes: map[string]int64{}, startTime: time.Now()}
	t.self = t.getNodeLocked(nodeName)
	t.self.incarnation = rand.Uint64()
	return t
}

func (t *activityTable) getNodeLocked(name string) *nodeActivity {
	if t.nodes[name] == nil {
		t.nodes[name] = &nodeActivity{sites: map[string]siteActivity{}, polledCounts: map[string]siteCounts{}}
	}
	return t.nodes[name]
}

// updateSite changes what this node has observed of site.
func (t *activityTable) updateSite(site string, modify func(*siteActivity)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()

	activity := t.self.sites[site]
	modify(&activity)
	t.self.version++
	activity.version = t.self.version
	t.self.sites[site] = activity
}

// sumActivity merges what all nodes have observed of site.
func (t *activityTable) sumActivity(site string, now time.Time) siteActivity {
	return t.appendSums(make([]siteActivity, 0, 1), []*siteSummary{{name: site}}, now)[0]
}

// appendSums appends the sumActivity of each of sites to sums. It blocks all updates meanwhile.
func (t *activityTable) appendSums(sums []siteActivity, sites []*siteSummary, now time.Time) []siteActivity {
	firstIndex, empty := len(sums), siteActivity{monthlyCounter: monthlyCounter{Month: formatMonth(now)}}
	for range sites {
		sums = append(sums, empty)
	}

	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, node := range t.nodes {
		hasTimedOut := node != t.self && time.Since(node.pollTime) > nodeTimeout
		for index, site := range sites {
			activity, found := node.sites[site.name]
			if !found {
				continue
			}
			if hasTimedOut {
				activity = activity.closeSessions()
			}
			sums[firstIndex+index].addActivity(activity, now)
		}
	}
	return sums
}
