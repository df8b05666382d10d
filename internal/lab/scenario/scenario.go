// Package scenario runs the steps of a scenario file on a testbed, verifies every
// robot's result, and reports uplink bytes and times. docs/internals/lab.md describes the file's keys.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

// formatVersion is the only supported value of a scenario file's version key.
const formatVersion = 1

// Scenario is the content of a scenario file. Sites, nodes, edges and zones are numbered from 1.
type Scenario struct {
	Version int    `toml:"version"`
	Seed    uint64 `toml:"seed"`
	RegistryLayout
	StepTimeoutSeconds float64 `toml:"step_timeout_seconds"`
	// InitialTag is the image that robots hold before the first step. Without it they start empty.
	InitialTag string `toml:"initial_tag"`
	// MountedRobotCount limits how many robots of each site have their mounted tree compared. Zero means all.
	MountedRobotCount int         `toml:"mounted_robots"`
	Sites             []SiteGroup `toml:"sites"`
	Steps             []Step      `toml:"steps"`
}

// RegistryLayout has the fields of testbed.Config with the same names.
type RegistryLayout struct {
	NodeCount int `toml:"registry_nodes"`
	EdgeCount int `toml:"registry_edges"`
	ZoneCount int `toml:"registry_zones"`
}

// SiteGroup describes Count identical sites, or one if Count is zero.
type SiteGroup struct {
	Count      int    `toml:"count"`
	RobotCount int    `toml:"robots"`
	Uplink     Uplink `toml:"uplink"`
	LAN        LAN    `toml:"lan"`
}

// LinkSettings are the keys that uplinks and LANs have in common.
type LinkSettings struct {
	Mbps                float64 `toml:"mbps"`
	RTTMilliseconds     float64 `toml:"rtt_ms"`
	JitterMilliseconds  float64 `toml:"jitter_ms"`
	QueueMilliseconds   float64 `toml:"queue_ms"`
	LossPercent         float64 `toml:"loss_percent"`
	BurstLossPercent    float64 `toml:"burst_loss_percent"`
	BurstLength         float64 `toml:"burst_packets"`
	ReorderPercent      float64 `toml:"reorder_percent"`
	ReorderMilliseconds float64 `toml:"reorder_ms"`
	MTU                 int     `toml:"mtu"`
	PolicerKilobytes    int64   `toml:"policer_kb"`
	Phases              []Phase `toml:"phases"`
}

// Uplink describes a site's bottleneck. UpMbps defaults to Mbps.
type Uplink struct {
	LinkSettings
	UpMbps float64 `toml:"up_mbps"`
	// UploadCount and DownloadCount are the competing TCP connections during each step.
	UploadCount   int `toml:"other_uploads"`
	DownloadCount int `toml:"other_downloads"`
	// RebindSeconds, unless zero, is how often the NAT drops all connections during each step.
	RebindSeconds     float64 `toml:"rebind_seconds"`
	IsUDPBlocked      bool    `toml:"udp_blocked"`
	UDPMbps           float64 `toml:"udp_mbps"`
	UDPTimeoutSeconds float64 `toml:"udp_timeout_seconds"`
}

// LAN describes the network inside a site.
type LAN struct {
	LinkSettings
	IsShared bool `toml:"shared"`
	// During each step, every robot alternates between these periods.
	InRangeSeconds    float64 `toml:"in_range_seconds"`
	OutOfRangeSeconds float64 `toml:"out_of_range_seconds"`
}

// Step is one measured action. stepActions lists the keys that each action accepts.
type Step struct {
	Action string `toml:"action"`
	// Tag names an image in the OCI layout.
	Tag string `toml:"tag"`
	// ChangeBytes is the size of the update, which ratios, the floor and at_fraction refer to.
	ChangeBytes int64    `toml:"change_bytes"`
	Command     []string `toml:"command"`
	Defect      string   `toml:"defect"`
	// OutputPattern must match a container's standard output or a failing push's standard error.
	OutputPattern string  `toml:"output_pattern"`
	Seconds       float64 `toml:"seconds"`
	// UplinkMbps, unless zero, replaces the downstream rate of every uplink from this step on.
	UplinkMbps float64 `toml:"uplink_mbps"`
	Faults     []Fault `toml:"faults"`
	Limits     Limits  `toml:"limits"`
}

// Fault is injected during a step, AfterSeconds after Site has received AtFraction of the step's ChangeBytes.
type Fault struct {
	Action string `toml:"action"`
	// Site defaults to 1.
	Site int `toml:"site"`
	// At most one of Node, Edge and Zone is set. The default is the node or edge that last sent data to Site.
	Node         int     `toml:"node"`
	Edge         int     `toml:"edge"`
	Zone         int     `toml:"zone"`
	AtFraction   float64 `toml:"at_fraction"`
	AfterSeconds float64 `toml:"after_seconds"`
	// DurationSeconds defaults to the rest of the step.
	DurationSeconds float64 `toml:"duration_seconds"`
}

// Limits are upper bounds for every site's result in a step. Zero means no limit.
type Limits struct {
	IPBytes      int64   `toml:"ip_bytes"`
	PayloadBytes int64   `toml:"payload_bytes"`
	IPRatio      float64 `toml:"ip_ratio"`
	FloorRatio   float64 `toml:"floor_ratio"`
	Seconds      float64 `toml:"seconds"`
	// FloorSlackSeconds is subtracted from the time that FloorRatio limits.
	FloorSlackSeconds uint32 `toml:"floor_slack_seconds"`
	// AddedDelayMilliseconds limits SiteResult.AddedDelayMilliseconds.
	AddedDelayMilliseconds uint32 `toml:"added_delay_ms"`
	// ExtraPayloadBytes and ExtraSeconds are relative to the result of ControlSite.
	ControlSite       int     `toml:"control_site"`
	ExtraPayloadBytes int64   `toml:"extra_payload_bytes"`
	ExtraSeconds      float64 `toml:"extra_seconds"`
}

// Parse decodes and validates a scenario file. It refuses unknown keys.
func Parse(data []byte) (*Scenario, error) {
	scenario := &Scenario{Seed: 1, RegistryLayout: RegistryLayout{NodeCount: 3}, StepTimeoutSeconds: 900}
	if err := decodeTOML(data, scenario); err != nil {
		return nil, err
	}
	return scenario, scenario.validateScenario()
}

func decodeTOML(data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		return fmt.Errorf("unknown key:\n%s", unknown.String())
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		return fmt.Errorf("invalid TOML:\n%s", invalid.String())
	}
	return err
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (s LinkSettings) buildConditions(mbps float64) link.Conditions {
	return link.Conditions{
		BitsPerSecond: mbps * 1e6,
		Delay:         convertSeconds(s.RTTMilliseconds/1000) / 2,
		Jitter:        convertSeconds(s.JitterMilliseconds / 1000),
		Queue:         convertSeconds(s.QueueMilliseconds / 1000),
		Loss:          s.LossPercent / 100,
		BurstLoss:     s.BurstLossPercent / 100,
		BurstLength:   s.BurstLength,
		Reordering:    s.ReorderPercent / 100,
		ReorderDelay:  convertSeconds(s.ReorderMilliseconds / 1000),
		PolicerBytes:  1000 * s.PolicerKilobytes,
		Phases:        s.buildPhases(),
	}
}

func (u Uplink) buildConfig() link.UplinkConfig {
	udp := link.UDPConfig{IsBlocked: u.IsUDPBlocked, BitsPerSecond: u.UDPMbps * 1e6, MappingTimeout: convertSeconds(u.UDPTimeoutSeconds)}
	return link.UplinkConfig{Down: u.buildConditions(u.Mbps), Up: u.buildConditions(cmp.Or(u.UpMbps, u.Mbps)), MTU: u.MTU, UDP: udp}
}

func (l LAN) buildConfig() link.LANConfig {
	return link.LANConfig{Conditions: l.buildConditions(l.Mbps), IsShared: l.IsShared, MTU: l.MTU}
}
