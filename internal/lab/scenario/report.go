package scenario

import (
	"cmp"
	"fmt"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const reportVersion = 1

// Report is the result of a run.
type Report struct {
	Version   int          `json:"version"`
	Seed      uint64       `json:"seed"`
	HasPassed bool         `json:"passed"`
	Error     string       `json:"error,omitempty"`
	Steps     []StepResult `json:"steps"`
}

// StepResult is the measurement of one step.
type StepResult struct {
	Name        string `json:"name"`
	ChangeBytes int64  `json:"change_bytes,omitempty"`
	// ActionSeconds is the duration of the action itself, such as the push.
	ActionSeconds float64       `json:"action_seconds"`
	Output        string        `json:"output,omitempty"`
	Faults        []FaultResult `json:"faults,omitempty"`
	Sites         []SiteResult  `json:"sites"`
	Verification  Verification  `json:"verified,omitzero"`
	// Violations describes each exceeded limit.
	Violations []string `json:"violations,omitempty"`
}

// FaultResult records when a fault was injected, relative to the start of its step.
type FaultResult struct {
	Action               string  `json:"action"`
	Target               string  `json:"target"`
	Seconds              float64 `json:"at_seconds"`
	ReceivedPayloadBytes int64   `json:"at_payload_bytes"`
}

// Verification counts what was checked and found correct.
type Verification struct {
	RobotCount       int `json:"robots"`
	MountedTreeCount int `json:"mounted_trees"`
	PathCount        int `json:"paths_per_tree"`
}

// SiteResult is what one step cost one site.
type SiteResult struct {
	Name string `json:"name"`
	link.Traffic
	// IPBytes and PayloadBytes are sums of both directions.
	IPBytes      int64 `json:"ip_bytes"`
	PayloadBytes int64 `json:"payload_bytes"`
	// IPRatio is IPBytes divided by the step's ChangeBytes.
	IPRatio float64 `json:"ip_ratio,omitempty"`
	// ReadySeconds holds the time of each robot that no fault interrupted, in ascending order.
	ReadySeconds     []float64 `json:"ready_seconds,omitempty"`
	LastReadySeconds float64   `json:"last_ready_seconds,omitempty"`
	// FloorSeconds is the transmission time of ChangeBytes, or else of the downstream payload.
	FloorSeconds float64 `json:"floor_seconds,omitempty"`
	FloorRatio   float64 `json:"floor_ratio,omitempty"`
	// AddedDelayMilliseconds is the 95th percentile of the uplink's queueing delay during the download.
	AddedDelayMilliseconds int64      `json:"added_delay_ms"`
	RobotUsage             RobotUsage `json:"robot_usage,omitzero"`
}

func newSiteResult(name string, down link.Conditions, changeBytes int64, traffic link.Traffic, readySeconds []float64) SiteResult {
	total := traffic.Total()
	result := SiteResult{Name: name, Traffic: traffic, IPBytes: total.IPBytes, PayloadBytes: total.PayloadBytes}
	if changeBytes > 0 {
		result.IPRatio = float64(total.IPBytes) / float64(changeBytes)
	}
	result.setReadySeconds(down, changeBytes, readySeconds)
	return result
}

// setReadySeconds also sets the fields that follow from readySeconds.
func (r *SiteResult) setReadySeconds(down link.Conditions, changeBytes int64, readySeconds []float64) {
	if r.ReadySeconds = readySeconds; len(readySeconds) > 0 {
		r.LastReadySeconds = readySeconds[len(readySeconds)-1]
		r.FloorSeconds = down.TransmissionTime(cmp.Or(changeBytes, r.Down.PayloadBytes)).Seconds()
	}
	if r.FloorSeconds > 0 {
		r.FloorRatio = r.LastReadySeconds / r.FloorSeconds
	}
}

// getSeconds returns when the site's last robot was ready, or the action's duration if no robot was timed.
func (s StepResult) getSeconds(site SiteResult) float64 {
	return cmp.Or(site.LastReadySeconds, s.ActionSeconds)
}

func (l Limits) listViolations(step StepResult) []string {
	var violations []string
	for _, site := range step.Sites {
		checkLimit := func(key string, actual, limit float64) {
			if isWithinLimit := actual <= limit; limit != 0 && !isWithinLimit {
				violations = append(violations, fmt.Sprintf("%s: %s is %.10g, the limit is %.10g", site.Name, key, actual, limit))
			}
		}
		if l.FloorRatio != 0 && site.FloorSeconds == 0 {
			violations = append(violations, site.Name+": floor_ratio is undefined without an uplink rate and a timed robot")
		}
		checkLimit("ip_bytes", float64(site.IPBytes), float64(l.IPBytes))
		checkLimit("payload_bytes", float64(site.PayloadBytes), float64(l.PayloadBytes))
		checkLimit("ip_ratio", site.IPRatio, l.IPRatio)
		checkLimit("floor_ratio", site.FloorRatio-float64(l.FloorSlackSeconds)/cmp.Or(site.FloorSeconds, 1), l.FloorRatio)
		checkLimit("added_delay_ms", float64(site.AddedDelayMilliseconds), float64(l.AddedDelayMilliseconds))
		checkLimit("seconds", step.getSeconds(site), l.Seconds)
		if l.ControlSite != 0 {
			control := step.Sites[l.ControlSite-1]
			checkLimit("extra_payload_bytes", float64(site.PayloadBytes-control.PayloadBytes), float64(l.ExtraPayloadBytes))
			checkLimit("extra_seconds", step.getSeconds(site)-step.getSeconds(control), l.ExtraSeconds)
		}
	}
	return violations
}
