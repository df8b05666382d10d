package scenario

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/treediff"
)

// floorFactor is the multiple of a site's floor from which FleetSummary.ExcessSeconds counts.
const floorFactor = 1.25

// minTCPDownloadBytes exceeds what sessions and handshakes need. A site counts as on TCP above that and a quarter of its bytes.
const minTCPDownloadBytes = 64 << 10

// FleetReport is the merged result of all shards.
type FleetReport struct {
	Version int               `json:"version"`
	Error   string            `json:"error,omitempty"`
	Steps   []FleetStepResult `json:"steps"`
}

// FleetStepResult is the measurement of one step at all sites.
type FleetStepResult struct {
	Name               string            `json:"name"`
	IdleSeconds        float64           `json:"idle_seconds,omitempty"`
	VerifiedRobotCount int               `json:"verified_robots"`
	Summary            FleetSummary      `json:"summary"`
	Faults             []FaultResult     `json:"faults,omitempty"`
	Sites              []FleetSiteResult `json:"sites"`
	Profile            Profile           `json:"profile,omitempty"`
	// Hosts is keyed by shard index.
	Hosts          map[int]HostResult `json:"hosts"`
	ControllerHost HostResult         `json:"controller_host"`
	// Nodes has the core nodes and edges, by names such as core1 and edge2, which follow the order of their endpoints.
	Nodes map[string]NodeResult `json:"nodes"`
	// MoveTime is when the commands that move the tags started, or when an idle step did.
	MoveTime time.Time `json:"move_time"`
	// MoveSeconds is the duration of the commands that moved the tags. The times of robots include it.
	MoveSeconds float64 `json:"move_seconds"`
	// StatusSeconds has the duration of each "wisp fleet status" during the step.
	StatusSeconds []float64 `json:"status_seconds,omitempty"`
}

// FleetSiteResult is a site's result and the conditions that were drawn for it.
type FleetSiteResult struct {
	SiteResult
	Shard           int     `json:"shard"`
	UplinkMbps      float64 `json:"uplink_mbps"`
	RTTMilliseconds float64 `json:"rtt_ms"`
	LossPercent     float64 `json:"loss_percent"`
	IsEmulated      bool    `json:"is_emulated,omitempty"`
	// ReconnectSeconds is an emulated site's longest time from noticing a failed session until it had another.
	ReconnectSeconds float64         `json:"reconnect_seconds,omitempty"`
	Phases           Phases          `json:"phases,omitzero"`
	ActivitySeconds  ActivitySeconds `json:"activity_seconds,omitempty"`
}

// FleetSummary holds distributions over robots (times), shards (saturation) and sites (the rest).
type FleetSummary struct {
	ReadySeconds Distribution `json:"ready_seconds"`
	// ExcessSeconds is the time to ready minus floorFactor times the site's floor.
	ExcessSeconds          Distribution `json:"excess_seconds"`
	PayloadBytes           Distribution `json:"payload_bytes"`
	IPBytes                Distribution `json:"ip_bytes"`
	IPToPayloadRatio       Distribution `json:"ip_to_payload_ratio"`
	AddedDelayMilliseconds Distribution `json:"added_delay_ms"`
	SaturatedSeconds       Distribution `json:"saturated_seconds"`
}

// Distribution holds nearest-rank percentiles.
type Distribution struct {
	Median float64 `json:"p50"`
	P90    float64 `json:"p90"`
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`
}

// NewDistribution sorts values and summarizes them to three decimals. It is zero if there are none.
func NewDistribution(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getPercentile := func(percent int) float64 { return math.Round(1000*values[(len(values)*percent+99)/100-1]) / 1000 }
	return Distribution{getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100)}
}

func (d Distribution) formatValues(decimals int) string {
	return fmt.Sprintf("%.*f / %.*f / %.*f", decimals, d.Median, decimals, d.P99, decimals, d.Max)
}

func mergeResults(name string, messages []shardMessage) FleetStepResult {
	result := FleetStepResult{Name: name, Hosts: map[int]HostResult{}}
	var saturated []float64
	for _, message := range messages {
		result.Sites = append(result.Sites, message.Sites...)
		result.Faults = append(result.Faults, message.Faults...)
		result.Hosts[message.Shard] = message.Host
		result.Profile.addProfile(message.Profile)
		saturated = append(saturated, float64(message.Host.countSaturatedSeconds()))
	}
	slices.SortFunc(result.Sites, func(a, b FleetSiteResult) int { return strings.Compare(a.Name, b.Name) })
	var ready, excess, payload, ip, ratios, delays []float64
	for _, site := range result.Sites {
		for _, seconds := range site.ReadySeconds {
			ready, excess = append(ready, seconds), append(excess, seconds-floorFactor*site.FloorSeconds)
		}
		payload, ip = append(payload, float64(site.PayloadBytes)), append(ip, float64(site.IPBytes))
		delays = append(delays, float64(site.AddedDelayMilliseconds))
		if site.PayloadBytes > 0 {
			ratios = append(ratios, float64(site.IPBytes)/float64(site.PayloadBytes))
		}
	}
	result.Summary = FleetSummary{
		NewDistribution(ready), NewDistribution(excess), NewDistribution(payload), NewDistribution(ip), NewDistribution(ratios), NewDistribution(delays),
		NewDistribution(saturated),
	}
	return result
}

// ComputeTreeDigest hashes the content and metadata of tree. It omits the modification times of
// directories, which an image leaves unspecified for a directory that no layer has an entry for.
func ComputeTreeDigest(tree treediff.Tree) string {
	hash := sha256.New()
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		file := tree[path]
		if isDirectory := file.LinkCount == 0; isDirectory {
			file.ModTime = unix.Timespec{}
		}
		file.LinkCount = 0 // As in compareTrees.
		fmt.Fprintf(hash, "%q %#v\n", path, file)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// verifyTreeDigests returns how many robots have expectedDigest or are emulated and verified, and an error unless
// that is expectedCount.
func verifyTreeDigests(messages []shardMessage, expectedDigest string, expectedCount int) (int, error) {
	actualCount := 0
	var wrongShards []int
	for _, message := range messages {
		actualCount += message.TreeDigests[expectedDigest] + message.EmulatedRobotCount
		if message.EmulatedRobotCount == 0 && (len(message.TreeDigests) != 1 || message.TreeDigests[expectedDigest] == 0) {
			wrongShards = append(wrongShards, message.Shard)
		}
	}
	if actualCount != expectedCount || len(wrongShards) > 0 {
		return actualCount, fmt.Errorf("%d of %d mounted trees equal containerd's; shards %v have other trees", actualCount, expectedCount, wrongShards)
	}
	return actualCount, nil
}

// WriteTable writes one row per step.
func (r *FleetReport) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "STEP\tVERIFIED\tREADY, S\tOVER %g x FLOOR, S\tPAYLOAD BYTES\tIP BYTES\tIP/PAYLOAD\tP95 DELAY, MS\tCPU SATURATED, S\n", floorFactor)
	for _, step := range r.Steps {
		s := step.Summary
		fmt.Fprintf(table, "%q\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", step.Name, step.VerifiedRobotCount, s.ReadySeconds.formatValues(1), s.ExcessSeconds.formatValues(1),
			s.PayloadBytes.formatValues(0), s.IPBytes.formatValues(0), s.IPToPayloadRatio.formatValues(3), s.AddedDelayMilliseconds.formatValues(0),
			s.SaturatedSeconds.formatValues(0))
	}
	fmt.Fprintln(table, "\nSTEP\tAGENTS READY, S\tRECONNECT, S\tSTATUS, S\tRECONNECTED SITES\tSITES ON TCP")
	for _, step := range r.Steps {
		step.writeSiteRow(table)
	}
	fmt.Fprintln(table, "\n"+nodeHeader)
	for _, step := range r.Steps {
		step.writeNodeRow(table)
	}
	fmt.Fprintln(table, "\n"+timelineHeader)
	for _, step := range r.Steps {
		step.writeTimelineRows(table)
	}
	fmt.Fprintln(table, "\nSTEP\tTAGS MOVED, S\tFIRST MESSAGE, S\t10% SENT, S\t98% SENT, S\tREADY, S")
	for _, step := range r.Steps {
		step.writePhaseRow(table)
	}
	fmt.Fprintln(table, "\nSTEP\tROBOTS\tCOMPUTING\tCPU QUEUE\tDISK\tUPLINK\tWAIT: RELEASE\tWAIT: DOWNLOAD\tWAIT: PEERS")
	for _, step := range r.Steps {
		step.writeActivityRows(table)
	}
	fmt.Fprintln(table, "\nFour values are p50 / p90 / p99 / maximum over robots.")
	fmt.Fprintln(table, "Three values are p50 / p99 / maximum: over robots for ready times, over commands for status, over shards for saturation, otherwise over sites.")
	return table.Flush()
}

func (s FleetStepResult) writeSiteRow(w io.Writer) {
	var agentSeconds, reconnectSeconds []float64
	tcpSiteCount := 0
	for _, site := range s.Sites {
		if site.Down.IPBytes-site.Down.DatagramBytes > max(minTCPDownloadBytes, site.Down.IPBytes/4) {
			tcpSiteCount++
		}
		if !site.IsEmulated {
			agentSeconds = append(agentSeconds, site.ReadySeconds...)
		} else if site.ReconnectSeconds > 0 {
			reconnectSeconds = append(reconnectSeconds, site.ReconnectSeconds)
		}
	}
	fmt.Fprintf(w, "%q\t%s\t%s\t%s\t%d\t%d\n", s.Name, NewDistribution(agentSeconds).formatValues(1), NewDistribution(reconnectSeconds).formatValues(1),
		NewDistribution(slices.Clone(s.StatusSeconds)).formatValues(1), len(reconnectSeconds), tcpSiteCount)
}
