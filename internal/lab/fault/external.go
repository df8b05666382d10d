package fault

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
)

// RecordExternalFault records a fault that another tool injected at least duration ago, and that is still in effect.
func RecordExternalFault(recorder *history.Recorder, actionName, site string, targets []string, duration time.Duration) error {
	selected, found := actions[actionName]
	if !found {
		return fmt.Errorf("unknown action %q: expected one of %s", actionName, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	end := time.Now()
	start := end.Add(-duration)
	recorder.RecordOperation(history.Operation{
		Kind: history.KindFault, Outcome: history.OutcomeOK, Start: start, Site: site,
		Fault: history.Fault{Action: actionName, Targets: targets, Effects: selected.Effects, ActiveStart: start, ActiveEnd: end},
	})
	return nil
}
