package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	maxNodeCount = 9
	maxEdgeCount = 64
	// maxSiteCount is below the number of /24 subnets in 10.0.0.0/8.
	maxSiteCount = 65_000
	maxSeconds   = 7 * 24 * 3600
)

func (s *Scenario) validateScenario() error {
	if s.Version != formatVersion {
		return fmt.Errorf("expected version = %d, actual version = %d", formatVersion, s.Version)
	}
	siteCount := 0
	for index, group := range s.Sites {
		if err := group.validateGroup(); err != nil {
			return fmt.Errorf("[[sites]] entry %d: %w", index+1, err)
		}
		siteCount += max(group.Count, 1)
	}
	return cmp.Or(
		checkRange("registry_nodes", s.NodeCount, 1, maxNodeCount),
		checkRange("registry_edges", s.EdgeCount, 0, maxEdgeCount),
		checkRange("registry_zones", s.ZoneCount, 0, s.NodeCount),
		checkRange("step_timeout_seconds", s.StepTimeoutSeconds, 1, maxSeconds),
		checkRange("mounted_robots", s.MountedRobotCount, 0, link.MaxHostsPerLAN),
		checkRange("the number of sites", siteCount, 1, maxSiteCount),
		s.validateSteps(siteCount),
	)
}

func (g SiteGroup) validateGroup() error {
	return cmp.Or(
		checkRange("count", g.Count, 0, maxSiteCount),
		checkRange("robots", g.RobotCount, 1, link.MaxHostsPerLAN),
		g.Uplink.buildConfig().Validate(),
		g.LAN.buildConfig().Validate(),
		checkRange("other_uploads", g.Uplink.UploadCount, 0, 100),
		checkRange("other_downloads", g.Uplink.DownloadCount, 0, 100),
		checkRange("rebind_seconds", cmp.Or(g.Uplink.RebindSeconds, 1), 1, 1e6),
		checkRange("in_range_seconds", g.LAN.InRangeSeconds, min(g.LAN.OutOfRangeSeconds, 1), 1e6),
		checkRange("out_of_range_seconds", g.LAN.OutOfRangeSeconds, 0, 1e6),
	)
}

func (s *Scenario) validateSteps(siteCount int) error {
	if len(s.Steps) == 0 {
		return errors.New("the scenario has no [[steps]]")
	}
	releaseCount := 0
	if s.InitialTag != "" {
		releaseCount++
	}
	for index, step := range s.Steps {
		err := cmp.Or(step.validateStep(releaseCount), step.validateLimits(siteCount))
		for _, fault := range step.Faults {
			err = cmp.Or(err, fault.validateFault(step, siteCount, s.RegistryLayout))
		}
		if err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
		if stepActions[step.Action].isRelease {
			releaseCount++
		}
	}
	return nil
}

func (s Step) validateStep(releaseCount int) error {
	if err := checkName("action", s.Action, stepActions); err != nil {
		return err
	}
	if expected := stepActions[s.Action].minReleaseCount; releaseCount < expected {
		return fmt.Errorf("action %q requires %d earlier releases (initial_tag counts as one), found %d", s.Action, expected, releaseCount)
	}
	if err := checkName("defect", s.Defect, pushDefects); s.Defect != "" && err != nil {
		return err
	}
	if s.Action == actionPlainDownload && (s.ChangeBytes == 0 || s.Faults != nil) {
		return fmt.Errorf("action %q requires the key change_bytes, and accepts no faults", s.Action)
	}
	if _, err := regexp.Compile(s.OutputPattern); err != nil {
		return fmt.Errorf("output_pattern: %w", err)
	}
	return cmp.Or(
		s.validateKeys(),
		checkRange("change_bytes", s.ChangeBytes, 0, math.MaxInt64),
		checkRange("seconds", s.Seconds, 0, maxSeconds),
		checkRange("uplink_mbps", s.UplinkMbps, 0, 1e6),
	)
}

// validateKeys refuses a missing key, and a key that the step's action would ignore.
func (s Step) validateKeys() error {
	action := stepActions[s.Action]
	isSet := map[string]bool{
		"tag": s.Tag != "", "command": s.Command != nil, "defect": s.Defect != "",
		"output_pattern": s.OutputPattern != "", "seconds": s.Seconds != 0,
	}
	for _, key := range slices.Sorted(maps.Keys(isSet)) {
		switch isRequired := slices.Contains(action.requiredKeys, key); {
		case isRequired && !isSet[key]:
			return fmt.Errorf("action %q requires the key %s", s.Action, key)
		case !isRequired && isSet[key] && !slices.Contains(action.optionalKeys, key):
			return fmt.Errorf("action %q does not accept the key %s", s.Action, key)
		}
	}
	return nil
}

func (s Step) validateLimits(siteCount int) error {
	hasExtraLimit := s.Limits.ExtraPayloadBytes != 0 || s.Limits.ExtraSeconds != 0
	switch {
	case s.Limits.IPRatio != 0 && s.ChangeBytes == 0:
		return errors.New("limits.ip_ratio requires change_bytes")
	case hasExtraLimit != (s.Limits.ControlSite != 0):
		return errors.New("limits.control_site and limits.extra_* require each other")
	}
	return checkRange("limits.control_site", s.Limits.ControlSite, 0, siteCount)
}

func (f Fault) validateFault(step Step, siteCount int, registry RegistryLayout) error {
	if f.AtFraction != 0 && step.ChangeBytes == 0 {
		return errors.New("faults.at_fraction requires change_bytes")
	}
	if faultActions[f.Action].requiresDuration && f.DurationSeconds == 0 {
		return fmt.Errorf("fault %q requires duration_seconds", f.Action)
	}
	if targets := []int{f.Node, f.Edge, f.Zone}; len(slices.DeleteFunc(targets, func(number int) bool { return number == 0 })) > 1 {
		return errors.New("a fault accepts only one of node, edge and zone")
	}
	return cmp.Or(
		checkName("faults.action", f.Action, faultActions),
		checkRange("faults.site", f.Site, 0, siteCount),
		checkRange("faults.node", f.Node, 0, registry.NodeCount),
		checkRange("faults.edge", f.Edge, 0, registry.EdgeCount),
		checkRange("faults.zone", f.Zone, 0, registry.ZoneCount),
		checkRange("faults.at_fraction", f.AtFraction, 0, 1),
		checkRange("faults.after_seconds", f.AfterSeconds, 0, maxSeconds),
		checkRange("faults.duration_seconds", f.DurationSeconds, 0, maxSeconds),
	)
}

func checkRange[T cmp.Ordered](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, low, high)
}

func checkName[T any](key, name string, known map[string]T) error {
	if _, isKnown := known[name]; isKnown {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of: %s", key, name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
}
