package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	scenarioDirectory = "../../../scenarios"
	validScenario     = `version = 1
[[sites]]
robots = 2
uplink = { mbps = 2, up_mbps = 0.5, rtt_ms = 600, loss_percent = 1 }
[[steps]]
action = "release"
tag = "a"
`
)

func loadScenario(t *testing.T, path string) *Scenario {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	scenario, err := Parse(content)
	require.NoError(t, err, path)
	return scenario
}

func TestCommittedScenariosAreValid(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*.toml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loadScenario(t, path)
	}
}

func TestParseConvertsUnits(t *testing.T) {
	t.Parallel()
	scenario, err := Parse([]byte("\ufeff" + validScenario))
	require.NoError(t, err)
	expected := link.UplinkConfig{
		Down: link.Conditions{BitsPerSecond: 2e6, Delay: 300 * time.Millisecond, Loss: 0.01},
		Up:   link.Conditions{BitsPerSecond: 5e5, Delay: 300 * time.Millisecond, Loss: 0.01},
	}
	require.Equal(t, expected, scenario.Sites[0].Uplink.buildConfig())
}

func TestParseRefusesInvalidScenarios(t *testing.T) {
	t.Parallel()
	replace := func(old, replacement string) string { return strings.Replace(validScenario, old, replacement, 1) }
	for text, expected := range map[string]string{
		"":                                "expected version = 1",
		"[":                               "invalid TOML",
		replace("rtt_ms", "rtt"):          "unknown key",
		replace("robots = 2", ""):         "robots is 0, expected 1 to 254",
		replace("cent = 1", "cent = 101"): "loss 101%",
		replace("600", "-1"):              "must not be negative",
		replace("release", "deploy"):      `action is "deploy", expected one of`,
		replace("release", "rollback"):    "requires 2 earlier releases",
		replace(`tag = "a"`, ""):          "requires the key tag",

		replace("release", "push") + "seconds = 1":                                "does not accept the key seconds",
		validScenario + "limits.ip_ratio = 1.1":                                   "requires change_bytes",
		validScenario + "limits.extra_seconds = 1":                                "require each other",
		validScenario + `faults = [{ action = "kill-node", edge = 1 }]`:           "faults.edge is 1",
		validScenario + `faults = [{ action = "kill-node", node = 1, zone = 1 }]`: "only one of",
		"registry_zones = 4\n" + validScenario:                                    "registry_zones is 4",
		validScenario + `faults = [{ action = "outage" }]`:                        "requires duration_seconds",
		validScenario + `faults = [{ action = "kill-leader", site = 2 }]`:         "faults.site is 2",
		validScenario + `faults = [{ action = "kill-node", at_fraction = 0.5 }]`:  "requires change_bytes",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(validScenario)
	f.Fuzz(func(t *testing.T, text string) {
		if scenario, err := Parse([]byte(text)); err == nil {
			require.NotEmpty(t, scenario.Sites)
			require.Contains(t, stepActions, scenario.Steps[0].Action)
		}
	})
}

func TestEachLimitIsEnforced(t *testing.T) {
	t.Parallel()
	newResult := func(name string, payloadBytes int64, seconds float64) SiteResult {
		traffic := link.Traffic{Down: link.Counters{IPBytes: payloadBytes + 60, PayloadBytes: payloadBytes}, Up: link.Counters{IPBytes: 40}}
		return newSiteResult(name, link.Conditions{BitsPerSecond: 800}, 1000, traffic, []float64{1, seconds})
	}
	step := StepResult{Sites: []SiteResult{newResult("control", 1000, 11), newResult("slow", 1400, 20)}}
	limits := Limits{IPBytes: 1100, PayloadBytes: 1000, IPRatio: 1.1, FloorRatio: 1.1, Seconds: 11, ControlSite: 1, ExtraPayloadBytes: 399, ExtraSeconds: 8}

	require.Empty(t, Limits{}.listViolations(step))
	require.Equal(t, []string{
		"slow: ip_bytes is 1500, the limit is 1100",
		"slow: payload_bytes is 1400, the limit is 1000",
		"slow: ip_ratio is 1.5, the limit is 1.1",
		"slow: floor_ratio is 2, the limit is 1.1",
		"slow: seconds is 20, the limit is 11",
		"slow: extra_payload_bytes is 400, the limit is 399",
		"slow: extra_seconds is 9, the limit is 8",
	}, limits.listViolations(step))
}

func TestFloorSlackIsSubtractedFromTheTime(t *testing.T) {
	t.Parallel()
	step := StepResult{Sites: []SiteResult{{FloorSeconds: 16, FloorRatio: 30.0 / 16}}}
	require.Empty(t, Limits{FloorRatio: 1.25, FloorSlackSeconds: 10}.listViolations(step))
	require.Len(t, Limits{FloorRatio: 1.25, FloorSlackSeconds: 9}.listViolations(step), 1)
}
