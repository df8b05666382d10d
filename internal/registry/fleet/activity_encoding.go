package fleet

// The binary encoding of activity. During a release, each node sends the activity of all its sites to every other node once
// a second. See docs/formats.md.

import (
	"math"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

// minEncodedActivitySize is a lower bound for the bytes of a site.
const minEncodedActivitySize = 8

const (
	isOpenFlag = 1 << iota
	isUnmeteredFlag
	hasDownloadFlag
	hasQueuedUpdateFlag
)

func selectFlag(isSet bool, flag int) int {
	if isSet {
		return flag
	}
	return 0
}

// encodeActivity returns the input of decodeActivity.
func encodeActivity(sites map[string]siteActivity) []byte {
	output := make(wire.Writer, 0, 64*len(sites))
	output.WriteCount(len(sites))
	for site, activity := range sites {
		output.WriteString(site)
		output.WriteSigned(activity.TotalBytes)
		output.WriteSigned(activity.TotalBytes - activity.MonthBytes)
		output.WriteString(activity.Month)
		output.WriteCount(len(activity.OtherMonths))
		for _, other := range activity.OtherMonths {
			output.WriteString(other.Month)
			output.WriteSigned(other.ByteCount)
			output.WriteSigned(int64(other.EndUptime))
		}
		output.WriteSigned(activity.ContactTime)
		output.WriteCount(len(activity.Sessions))
		for _, session := range activity.Sessions {
			writeSession(&output, site, activity.ContactTime, session)
		}
	}
	return output
}

func writeSession(output *wire.Writer, site string, contactTime int64, session keyedSession) {
	if session.key == site {
		session.key = ""
	}
	output.WriteString(session.key)
	output.WriteSigned(int64(session.Order.Epoch))
	output.WriteSigned(int64(session.Order.SessionCount))
	output.WriteSigned(session.ContactTime - contactTime)
	output.WriteSigned(session.CloseTime)
	output.WriteString(session.Transport.Name)
	output.WriteString(session.Transport.Reason)

	download := session.Download
	output.WriteCount(selectFlag(session.IsOpen, isOpenFlag) | selectFlag(session.Transport.IsUnmetered, isUnmeteredFlag) |
		selectFlag(download != nil, hasDownloadFlag) | selectFlag(download != nil && download.HasQueuedUpdate, hasQueuedUpdateFlag))
	if download != nil {
		output.WriteSigned(int64(download.Percent))
		output.WriteSigned(download.FinishTime)
		output.WriteSigned(download.ReportTime)
	}
}

// activityReader lets the sites share the strings that most of them repeat.
type activityReader struct {
	*wire.Reader
	month, transportName string
}

// readString returns previous instead of an equal string.
func (r *activityReader) readString(previous string) string {
	if text := r.ReadRaw(r.ReadCount(r.Len())); string(text) != previous {
		return string(text)
	}
	return previous
}

func decodeActivity(encoded []byte) (map[string]siteActivity, error) {
	input := activityReader{Reader: wire.NewReader(encoded)}
	siteCount := input.ReadCount(len(encoded) / minEncodedActivitySize)
	sites := make(map[string]siteActivity, siteCount)
	for range siteCount {
		site := input.readString("")
		sites[site] = input.readSite(site)
	}
	return sites, input.CheckEnd()
}

func (r *activityReader) readSite(site string) (activity siteActivity) {
	activity.TotalBytes = r.ReadSigned()
	activity.MonthBytes = activity.TotalBytes - r.ReadSigned()
	r.month = r.readString(r.month)
	activity.Month = r.month
	for range r.ReadCount(r.Len()) {
		activity.OtherMonths = append(activity.OtherMonths, monthCount{Month: r.readString(""), ByteCount: r.ReadSigned(), EndUptime: time.Duration(r.ReadSigned())})
	}
	activity.ContactTime = r.ReadSigned()
	for range r.ReadCount(r.Len()) {
		activity.Sessions = append(activity.Sessions, r.readSession(site, activity.ContactTime))
	}
	return activity
}

func (r *activityReader) readSession(site string, contactTime int64) (session keyedSession) {
	if session.key = r.readString(""); session.key == "" {
		session.key = site
	}
	session.Order = grantOrder{Epoch: uint64(r.ReadSigned()), SessionCount: uint64(r.ReadSigned())}
	session.ContactTime, session.CloseTime = contactTime+r.ReadSigned(), r.ReadSigned()
	r.transportName = r.readString(r.transportName)
	session.Transport = protocol.Transport{Name: r.transportName, Reason: r.readString("")}

	flags := r.ReadCount(math.MaxUint8)
	session.IsOpen, session.Transport.IsUnmetered = flags&isOpenFlag != 0, flags&isUnmeteredFlag != 0
	if flags&hasDownloadFlag != 0 {
		session.Download = &protocol.DownloadStatus{
			HasQueuedUpdate: flags&hasQueuedUpdateFlag != 0, Percent: int(r.ReadSigned()), FinishTime: r.ReadSigned(), ReportTime: r.ReadSigned(),
		}
	}
	return session
}
