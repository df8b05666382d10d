package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// maxPrintedViolations limits the violations of one checker in JoinViolations.
const maxPrintedViolations = 3

// Report sums up the verdicts and the coverage of any number of histories.
type Report struct {
	Verdicts []Verdict `json:"verdicts"`
	// OperationCounts is keyed by kind and outcome, and FaultCounts by target type and action.
	OperationCounts map[string]int `json:"operation_counts"`
	FaultCounts     map[string]int `json:"fault_counts"`
	// DamageCounts is keyed by target type and kind of file, and then by action.
	DamageCounts map[string]map[string]int `json:"damage_counts"`
	// PowerLossCounts is keyed by phase. A simultaneous power loss of several machines counts once.
	PowerLossCounts map[string]int `json:"power_loss_counts"`
	FaultCount      int            `json:"fault_count"`
	PowerLossCount  int            `json:"power_loss_count"`
	// MaxStalls is keyed by fault action and operation kind.
	MaxStalls    map[string]time.Duration `json:"max_stalls_ns"`
	MissingBytes int64                    `json:"missing_bytes"`
	// ExcessBytes sums the payload of each update beyond its missing bytes, protocol overhead included.
	ExcessBytes int64 `json:"excess_bytes"`
}

// NewReport returns the report of no history.
func NewReport() *Report {
	return &Report{
		Verdicts: History{}.RunCheckers(0), OperationCounts: map[string]int{}, FaultCounts: map[string]int{},
		DamageCounts: map[string]map[string]int{}, PowerLossCounts: map[string]int{}, MaxStalls: map[string]time.Duration{},
	}
}

// AddHistory adds a history and the result of its RunCheckers.
func (r *Report) AddHistory(h History, verdicts []Verdict) {
	for index, verdict := range verdicts {
		r.Verdicts[index].CheckedCount += verdict.CheckedCount
		r.Verdicts[index].Violations = append(r.Verdicts[index].Violations, verdict.Violations...)
	}
	for _, operation := range h {
		if operation.Kind == KindFault {
			r.addFault(operation)
			continue
		}
		if operation.RolloutAction != "" {
			operation.Kind = Kind("rollout-" + operation.RolloutAction)
		}
		r.OperationCounts[fmt.Sprintf("%s %s", operation.Kind, operation.Outcome)]++
		r.MissingBytes += operation.MissingBytes
		r.ExcessBytes += max(0, operation.PayloadBytes-operation.MissingBytes)
	}
	for _, stall := range h.listStalls() {
		key := fmt.Sprintf("%s %s", stall.fault.Fault.Action, stall.operation.Kind)
		r.MaxStalls[key] = max(r.MaxStalls[key], stall.delay.Round(time.Millisecond))
	}
}

func (r *Report) addFault(operation Operation) {
	targetType := "site"
	if operation.Site == "" {
		targetType = "registry"
	}
	r.FaultCount++
	r.FaultCounts[targetType+" "+operation.Fault.Action]++
	if operation.Fault.FileKind != "" {
		key := targetType + " " + operation.Fault.FileKind
		if r.DamageCounts[key] == nil {
			r.DamageCounts[key] = map[string]int{}
		}
		r.DamageCounts[key][operation.Fault.Action]++
	}
	if operation.Fault.IsPowerLoss {
		r.PowerLossCount++
		r.PowerLossCounts[cmp.Or(operation.Fault.Phase, "unknown")]++
	}
}

// JoinViolations returns an error with the first violations of each checker, or nil if there is none.
func JoinViolations(verdicts []Verdict) (err error) {
	for _, verdict := range verdicts {
		for _, violation := range verdict.Violations[:min(len(verdict.Violations), maxPrintedViolations)] {
			err = errors.Join(err, fmt.Errorf("%s: %s", verdict.Checker, violation))
		}
	}
	return err
}

// WriteTable prints the report.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeSection(table, "OPERATION\tCOUNT", r.OperationCounts)
	writeSection(table, "FAULT\tCOUNT", r.FaultCounts)
	writeSection(table, "DAMAGED FILES\tCOUNTS", r.DamageCounts)
	writeSection(table, "PHASE\tPOWER LOSSES", r.PowerLossCounts)
	writeSection(table, "NODE FAILURE\tLONGEST STALL", r.MaxStalls)
	fmt.Fprintln(table, "CHECKER\tCHECKS\tVIOLATIONS")
	for _, verdict := range r.Verdicts {
		fmt.Fprintf(table, "%s\t%d\t%d\n", verdict.Checker, verdict.CheckedCount, len(verdict.Violations))
	}
	fmt.Fprintf(table, "\n%d faults, including %d power losses. Sites lacked %d bytes; the excess payload was %d bytes.\n",
		r.FaultCount, r.PowerLossCount, r.MissingBytes, r.ExcessBytes)
	return table.Flush()
}

func writeSection[Value any](output io.Writer, header string, values map[string]Value) {
	if len(values) == 0 {
		return
	}
	fmt.Fprintln(output, header)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(output, "%s\t%v\n", key, values[key])
	}
	fmt.Fprintln(output)
}
