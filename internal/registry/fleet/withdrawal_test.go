package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRecordListsTheVersionsWithdrawnFromItsSite(t *testing.T) {
	runScenarios(t, "failed", map[string]string{
		"push v1, push v2 | rollback, push v3":                                         "v2",
		"push v1, push v2 | rollback, push v2":                                         "",
		"push v1, push v2 | push v3, push v1":                                          "v2 v3",
		"push v1, push v2 | delete, push v2, push v3":                                  "",
		"push v1, push v2 | delete, push v1":                                           "v2",
		"push v1, push v2 | delete, push v3":                                           "",
		"push v1, push v2 | rollback, delete, push v3":                                 "v2",
		"push v1, start v2 @lab | rollback, delete, push v3":                           "v2",
		"push v1, push v2, rollback, push v3 | push v2":                                "v3",
		"push v1, push v2, rollback, push v3 | pin v2 @lab":                            "v3",
		"push v1, push v2, rollback, start v3 @lab | push v2":                          "v3",
		"push v1, push v2, rollback, push v3 | start v2 @lab":                          "",
		"push v1, push v2, rollback, push v3 | start v2 100%":                          "v3",
		"push v1, push v2, start v1 @depot | expand @lab":                              "",
		"push v1, push v2, start v1 @lab | pause":                                      "v1",
		"push v1, push v2, start v1 @lab | start v3 @depot":                            "v1",
		"push v1, start v2 @lab | pause, resume":                                       "",
		"push v1, start v2 @lab | rollback, push v3":                                   "v2",
		"push v1, start v2 @lab | start v3 @lab":                                       "",
		"push v1, start v2 @lab | start v3 @lab, rollback":                             "v2 v3",
		"push v1, start v2 @lab | push v3, rollback":                                   "v2 v3",
		"push v1, start v2 @lab | pin v1 @lab":                                         "v2",
		"push v1, pin v2 @lab | unpin @lab":                                            "v2",
		"push v1, pin v2 @lab | push v3, unpin @lab":                                   "",
		"push v1, pin v2 @lab | push v3, pin v3 @lab":                                  "",
		"push v1, pin v2 @lab | push v3, push v4, pin v3 @lab":                         "",
		"push v1, pin v2 @lab | push v4, pin v1 @lab":                                  "v2",
		"push v1, start v2 @lab | pin v2 @lab, push v4, pin v1 @lab":                   "v2",
		"push v1, pin v2 @lab | push v3, unpin @lab, rollback":                         "v2 v3",
		"push v1, pin v2 @lab | push v4, push v3, unpin @lab, rollback":                "v3",
		"push v1, pin v2 @lab | pin v3 @lab, pin v2 @lab":                              "v3",
		"push v1, pin v2 @lab | pin v3 @lab, push v2, pin v2 @lab":                     "v3",
		"push v1, pin v2 @lab | pin v3 @lab, push v2, unpin @lab":                      "v3",
		"push v1, pin v2 @lab | push a, push b, pin v3 @lab, pin v1 @lab":              "v2 v3",
		"push v1, pin v2 @depot | push v3, push v2":                                    "",
		"push v1, start v3 @lab | push v2, start v3 100%, pin v2 @lab":                 "v3",
		"push v1, start v3 @lab | push v2, push v3":                                    "",
		"push v1, pin v3 @lab | push v2, push v3, pin v2 @lab":                         "v3",
		"push v1, pin v2 @lab | pin v3 @lab, push a, push v2, pin v2 @lab":             "v3",
		"push v1, start v2 @lab | pin v3 @lab, unpin @lab":                             "v3",
		"push v1, pin v3 @lab | start v2 @lab, unpin @lab":                             "",
		"push v1, push v2, rollback, push v3 | pin v3 @lab, start v2 @lab, unpin @lab": "",
		"push v1, push v2 | pin v3 @lab, start v1 @lab, unpin @lab":                    "v3",
		"push v1, push v2 | pin v2 @lab, rollback, push v3, pin a @lab, rollback":      "v3",
		"push v1, push v2 | pin v2 @lab, rollback, push v3, unpin @lab, rollback":      "v3",
		"push v1, push v2, rollback, start v2 @lab | start v3 @lab, rollback":          "v2 v3",
		"push v1, push v2, rollback, start v2 @lab | push v3, rollback":                "v2 v3",
		"push v1, push v2, rollback, pin v2 @lab | push v3, unpin @lab, rollback":      "v2 v3",
		"push v1, push v2, start v1 @lab | push v3, rollback":                          "v3",
		"push v1, push v2, start v1 @lab | push v3, push v2":                           "v3",
		"push v1, push v2, start v1 @lab | push v3, rollback, rollback":                "v2 v3",
		"push v1, push v2, rollback, push a, start v2 @lab | push v3, rollback":        "v2 v3",
		"push v1, push v2 | pin v1 @lab, unpin @lab":                                   "",
		"push v1, push v2 | pin v3 @lab, rollback":                                     "v2",
		"push v1, push v2 | pin v2 @lab, rollback":                                     "",
		"push v1, push v2 | pin v1 @depot, start v3 @depot, rollback":                  "",
	}, func(f rolloutFleet, _ protocol.TagRecord) string {
		var names []string
		for _, name := range []string{"v1", "v2", "v3"} {
			if f.resolveTag("lab").Withdrawn.HasVersion(f.pushVersion(name, "").Digest) {
				names = append(names, name)
			}
		}
		return strings.Join(names, " ")
	})
}

func TestRecordWithdrawsAnEarlierOneOnlyByItsVersion(t *testing.T) {
	overflow := "push v1, push v2 | rollback"
	for index := range 8 {
		overflow += fmt.Sprintf(", push fix%d, rollback", index)
	}
	runScenarios(t, "", map[string]bool{
		"push v1 | push v2, rollback, push v3":                   false,
		"push v1 | start v2 @lab, push v3":                       false,
		"push v1, push v2 | rollback, push v3, rollback":         true,
		"push v1, push v2 | push v3, push v1, push v4, rollback": true,
		overflow: true,
	}, func(f rolloutFleet, earlier protocol.TagRecord) bool { return f.resolveTag("lab").MayWithdraw(earlier) })
}

func TestRecordListsEveryVersionOfALargeWithdrawal(t *testing.T) {
	const buildCount = 20
	repeatCommands := func(count int, format string) (commands string) {
		for index := range count {
			commands += ", " + fmt.Sprintf(format, index)
		}
		return commands
	}
	pushes, candidates := "push v1"+repeatCommands(buildCount, "push build%d"), "push v1"+repeatCommands(buildCount, "start build%d @lab")
	runScenarios(t, "", map[string]int{
		pushes + " | push v1":              buildCount,
		pushes + " | pin v1 @lab":          buildCount,
		candidates + " | rollback":         buildCount,
		pushes + " | push v1, push build0": buildCount - 1,

		pushes + " | push v1" + repeatCommands(7, "push fix%d, rollback"): buildCount,
	}, func(f rolloutFleet, _ protocol.TagRecord) (withdrawnCount int) {
		for index := range buildCount {
			if f.resolveTag("lab").Withdrawn.HasVersion(f.pushVersion(fmt.Sprint("build", index), "").Digest) {
				withdrawnCount++
			}
		}
		return withdrawnCount
	})
}
