package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	actionRelease = "release"
	actionIdle    = "idle"
	faultKillNode = "kill-node"
	ethernetMTU   = 1500
	maxTagCount   = 100
	unsetCount    = math.MinInt
)

// Fleet is the content of a fleet file: a scenario whose sites are drawn from Seed and run on many machines.
// docs/internals/fleet-testing.md describes the keys.
type Fleet struct {
	Version            int     `toml:"version"`
	Seed               uint64  `toml:"seed"`
	StepTimeoutSeconds float64 `toml:"step_timeout_seconds"`
	SiteCount          int     `toml:"sites"`
	RobotCount         int     `toml:"robots"`
	// SiteSize and the other pairs are inclusive ranges.
	SiteSize        [2]int     `toml:"site_robots"`
	UplinkMbps      [2]float64 `toml:"uplink_mbps"`
	RTTMilliseconds [2]float64 `toml:"rtt_ms"`
	LossPercent     [2]float64 `toml:"loss_percent"`
	LANMbps         [2]float64 `toml:"lan_mbps"`
	LANMTU          int        `toml:"lan_mtu"`
	// LargestSiteCount sites have the maximum of SiteSize, if RobotCount allows it.
	LargestSiteCount int `toml:"largest_sites"`
	// MaxAgentSiteSize is the size above which a site is emulated, as far as EmulatedSiteCount allows.
	MaxAgentSiteSize int `toml:"max_agent_site_robots"`
	// DedicatedSiteCount of the smallest sites each get one of the last shards, so their robots do not compete for CPU.
	DedicatedSiteCount int `toml:"dedicated_sites"`
	// EmulatedSiteCount sites, of all sizes, have no agent processes. They run alone on the first EmulatedShardCount shards.
	EmulatedSiteCount  int `toml:"emulated_sites"`
	EmulatedShardCount int `toml:"emulated_shards"`
	// RobotCoreCount is the GOMAXPROCS of each agent.
	RobotCoreCount int `toml:"robot_cores"`
	// TagCount is the number of followed tags. Their popularity, and that of InitialTags, follows Zipf's law.
	TagCount    int         `toml:"followed_tags"`
	InitialTags []string    `toml:"initial_tags"`
	Steps       []FleetStep `toml:"steps"`
}

// FleetStep moves every followed tag to one image, or measures idle traffic.
type FleetStep struct {
	Name        string       `toml:"name"`
	Action      string       `toml:"action"`
	Tag         string       `toml:"tag"`
	ChangeBytes int64        `toml:"change_bytes"`
	Seconds     float64      `toml:"seconds"`
	Faults      []FleetFault `toml:"faults"`
	// StagingSeconds separates the push of a release from its promotion.
	StagingSeconds float64 `toml:"staging_seconds"`
}

// FleetFault applies a Fault to SitePercent of the sites, or kills registry nodes.
type FleetFault struct {
	Action          string  `toml:"action"`
	SitePercent     int     `toml:"site_percent"`
	AfterSeconds    float64 `toml:"after_seconds"`
	DurationSeconds float64 `toml:"duration_seconds"`
	// Node, Edge and Zone are passed to the commands of faultKillNode. At most one is set.
	Node int `toml:"node"`
	Edge int `toml:"edge"`
	Zone int `toml:"zone"`
}

// ParseFleet decodes and validates a fleet file. It refuses unknown keys.
func ParseFleet(data []byte) (*Fleet, error) {
	fleet := &Fleet{
		Seed: 1, StepTimeoutSeconds: 900, TagCount: 1, RobotCoreCount: 4, SiteSize: [2]int{4, 30}, UplinkMbps: [2]float64{1, 5},
		RTTMilliseconds: [2]float64{300, 800}, LossPercent: [2]float64{0, 3}, LANMbps: [2]float64{50, 100}, LANMTU: ethernetMTU,
		LargestSiteCount: unsetCount, MaxAgentSiteSize: link.MaxHostsPerLAN,
	}
	if err := decodeTOML(data, fleet); err != nil {
		return nil, err
	}
	if fleet.LargestSiteCount == unsetCount {
		fleet.LargestSiteCount = fleet.SiteCount / 100
	}
	return fleet, fleet.validateFleet()
}

func (f *Fleet) validateFleet() error {
	for index, step := range f.Steps {
		if err := step.validateStep(); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return cmp.Or(
		checkRange("version", f.Version, formatVersion, formatVersion),
		checkRange("step_timeout_seconds", f.StepTimeoutSeconds, 1, maxSeconds),
		checkRange("sites", f.SiteCount, 1, maxSiteCount),
		checkInterval("site_robots", f.SiteSize, 1, link.MaxHostsPerLAN),
		checkRange("robots", f.RobotCount, f.SiteCount*f.SiteSize[0], f.SiteCount*f.SiteSize[1]),
		checkInterval("uplink_mbps", f.UplinkMbps, 0.01, 1e5),
		checkInterval("rtt_ms", f.RTTMilliseconds, 0, 1e4),
		checkInterval("loss_percent", f.LossPercent, 0, 100),
		checkInterval("lan_mbps", f.LANMbps, 0.01, 1e5),
		link.LANConfig{MTU: f.LANMTU}.Validate(),
		checkRange("largest_sites", f.LargestSiteCount, 0, f.SiteCount),
		checkRange("max_agent_site_robots", f.MaxAgentSiteSize, 1, link.MaxHostsPerLAN),
		checkRange("dedicated_sites", f.DedicatedSiteCount, 0, f.SiteCount-1),
		checkRange("emulated_sites", f.EmulatedSiteCount, 0, f.SiteCount-f.DedicatedSiteCount-1),
		checkRange("emulated_shards", f.EmulatedShardCount, min(1, f.EmulatedSiteCount), f.EmulatedSiteCount),
		checkRange("robot_cores", f.RobotCoreCount, 1, math.MaxInt16),
		checkRange("followed_tags", f.TagCount, 1, maxTagCount),
		checkRange("the number of initial_tags", len(f.InitialTags), 1, maxTagCount),
		checkRange("the number of steps", len(f.Steps), 1, math.MaxInt16),
	)
}

func checkInterval[T cmp.Ordered](key string, interval [2]T, low, high T) error {
	return cmp.Or(checkRange("the minimum of "+key, interval[0], low, high), checkRange("the maximum of "+key, interval[1], interval[0], high))
}

func (s FleetStep) validateStep() error {
	step := s.buildStep()
	err := cmp.Or(
		checkName("action", s.Action, map[string]bool{actionPush: true, actionRelease: true, actionIdle: true}),
		step.validateStep(0),
		checkRange("staging_seconds", s.StagingSeconds, 0, maxSeconds),
	)
	for _, fault := range s.Faults {
		isSiteFault := map[string]bool{
			faultKillNode: false, "kill-leader": true, "kill-leader-silently": true, "pause-leader": true,
			"drop-connections": true, "outage": true, "split-lan": true,
		}
		var largestRegistry RegistryLayout
		if isNodeFault(fault) {
			largestRegistry = RegistryLayout{NodeCount: maxNodeCount, EdgeCount: maxEdgeCount, ZoneCount: maxNodeCount}
		}
		err = cmp.Or(err, checkName("faults.action", fault.Action, isSiteFault), fault.buildFault(0).validateFault(step, 0, largestRegistry))
		if isSiteFault[fault.Action] {
			err = cmp.Or(err, checkRange("faults.site_percent", fault.SitePercent, 1, 100))
		} else if fault.SitePercent != 0 || fault.DurationSeconds != 0 {
			err = cmp.Or(err, errors.New("fault kill-node accepts neither site_percent nor duration_seconds"))
		}
	}
	return err
}

// buildStep returns the step without its faults.
func (s FleetStep) buildStep() Step {
	return Step{Action: s.Action, Tag: s.Tag, ChangeBytes: s.ChangeBytes, Seconds: s.Seconds}
}

func (f FleetFault) buildFault(siteNumber int) Fault {
	return Fault{Action: f.Action, Site: siteNumber, Node: f.Node, Edge: f.Edge, Zone: f.Zone, AfterSeconds: f.AfterSeconds, DurationSeconds: f.DurationSeconds}
}

// formatTarget returns a name such as "edge2", or an empty string if the commands choose the node.
func (f FleetFault) formatTarget() string {
	switch {
	case f.Node != 0:
		return fmt.Sprint("node", f.Node)
	case f.Edge != 0:
		return fmt.Sprint("edge", f.Edge)
	case f.Zone != 0:
		return testbed.FormatZone(f.Zone)
	default:
		return ""
	}
}

// isEvenlySelected reports whether index is one of selectedCount evenly spaced indexes in every totalCount.
func isEvenlySelected(index, selectedCount, totalCount int) bool {
	return index*selectedCount/totalCount != (index+1)*selectedCount/totalCount
}

func formatFleetReference(tagIndex int) string {
	return fmt.Sprintf("%s:channel-%d", repository, tagIndex+1)
}

func formatStagedReference(layoutTag string) string { return repository + ":staged-" + layoutTag }
