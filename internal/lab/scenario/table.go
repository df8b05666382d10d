package scenario

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// minPrintedFloorSeconds hides the floor of a step that has only control traffic.
const minPrintedFloorSeconds = 0.1

// WriteTable writes one row per step and site, followed by each step's faults, output and verification.
func (r *Report) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STEP\tSITE\tIP DOWN\tIP UP\tIP/CHANGE\tTCP PAYLOAD\tTIME\tFLOOR\tTIME/FLOOR\tP95 DELAY")
	for index, step := range r.Steps {
		for _, site := range step.Sites {
			if site.FloorSeconds < minPrintedFloorSeconds {
				site.FloorSeconds, site.FloorRatio = 0, 0
			}
			fmt.Fprintf(table, "%d %s\t%s\t%s\t%s\t%s\t%s\t%.1f s\t%s\t%s\t%d ms\n", index+1, step.Name, site.Name,
				humanize.Comma(site.Down.IPBytes), humanize.Comma(site.Up.IPBytes), formatOptional("%.3f", site.IPRatio),
				humanize.Comma(site.PayloadBytes), step.getSeconds(site),
				formatOptional("%.1f s", site.FloorSeconds), formatOptional("%.2f", site.FloorRatio), site.AddedDelayMilliseconds)
		}
	}
	fmt.Fprintln(table)
	for index, step := range r.Steps {
		for _, detail := range step.listDetails() {
			fmt.Fprintf(table, "Step %d: %s\n", index+1, detail)
		}
	}
	return table.Flush()
}

func formatOptional(format string, value float64) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf(format, value)
}

func (s StepResult) listDetails() []string {
	var details []string
	for _, fault := range s.Faults {
		details = append(details, fmt.Sprintf("%s %s at %.1f s, after %s payload bytes",
			fault.Action, fault.Target, fault.Seconds, humanize.Comma(fault.ReceivedPayloadBytes)))
	}
	if s.Output != "" {
		details = append(details, fmt.Sprintf("output %q", s.Output))
	}
	if v := s.Verification; v.RobotCount > 0 {
		details = append(details, fmt.Sprintf("%d robots report the image; %d mounted trees of %s paths equal containerd's",
			v.RobotCount, v.MountedTreeCount, humanize.Comma(int64(v.PathCount))))
	}
	return details
}
