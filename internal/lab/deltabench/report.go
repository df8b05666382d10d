package deltabench

import (
	"fmt"
	"html"
	"strings"

	"github.com/dustin/go-humanize"
)

// FindBestTool returns the competing tool with the smallest result, and Wisp's size relative to it.
// It ignores a size of zero, which a per-file tool has when only metadata changes.
// The name is empty if there is nothing to compare.
func (r Row) FindBestTool() (name string, ratio float64) {
	for _, candidate := range tools {
		if size := r.Bytes[candidate.name]; size > 0 && r.Bytes[WispName] > 0 && (name == "" || size < r.Bytes[name]) {
			name, ratio = candidate.name, float64(r.Bytes[WispName])/float64(size)
		}
	}
	return name, ratio
}

// FormatTable returns a Markdown table with one column of bytes for each of toolNames. Below several rows, it adds
// their total, which it compares with the best tool of each row.
func FormatTable(rows []Row, toolNames []string) string {
	var table strings.Builder
	fmt.Fprintf(&table, "| Update | %s | wisp / best | Encode CPU s | Decode CPU s | Decode MB/s |\n", strings.Join(toolNames, " | "))
	fmt.Fprintf(&table, "|---|%s\n", strings.Repeat("--:|", len(toolNames)+4))
	for _, row := range rows {
		fmt.Fprintf(&table, "| %s |", strings.ReplaceAll(html.EscapeString(row.Name), "|", `\|`))
		for _, name := range toolNames {
			fmt.Fprintf(&table, " %s |", humanize.Comma(row.Bytes[name]))
		}
		if name, ratio := row.FindBestTool(); name != "" {
			fmt.Fprintf(&table, " **%#.3g**", ratio)
		}
		fmt.Fprintf(&table, " | %.1f | %.2f | %.1f |\n",
			row.Wisp.EncodeSeconds, row.Wisp.DecodeSeconds, float64(row.Wisp.DecodedBytes)/1e6/max(row.Wisp.DecodeSeconds, 1e-6))
	}
	if len(rows) > 1 {
		table.WriteString(formatTotal(rows, toolNames))
	}
	return table.String()
}

func formatTotal(rows []Row, toolNames []string) string {
	total, line := sumRows("", rows), "| Total |"
	for _, name := range toolNames {
		line += fmt.Sprintf(" %s |", humanize.Comma(total.Bytes[name]))
	}

	var bestSize int64
	for _, row := range rows {
		name, _ := row.FindBestTool()
		bestSize += row.Bytes[name]
	}
	if bestSize > 0 {
		line += fmt.Sprintf(" **%#.3g** of %s", float64(total.Bytes[WispName])/float64(bestSize), humanize.Comma(bestSize))
	}
	return line + fmt.Sprintf(" | %.1f | %.2f | |\n", total.Wisp.EncodeSeconds, total.Wisp.DecodeSeconds)
}

// FormatChart returns an SVG bar chart of Wisp's size relative to the best competing tool.
func FormatChart(rows []Row) string {
	const left, top, unitWidth, rowHeight, maxRatio = 190, 56, 400, 22, 1.1
	var chart strings.Builder
	bottom := top + rowHeight*len(rows)
	fmt.Fprintf(&chart, `<svg xmlns="http://www.w3.org/2000/svg" width="880" height="%d" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="20" font-weight="bold">Bytes that Wisp sends, relative to the best other tool</text>
`, bottom+10, left)
	for quarter := range 5 {
		fmt.Fprintf(&chart, `<path d="M%[1]d %[2]dV%[3]d" stroke="#ddd"/><text x="%[1]d" y="%[4]d" text-anchor="middle">%.2[5]f</text>`+"\n",
			left+quarter*unitWidth/4, top-4, bottom, top-10, float64(quarter)/4)
	}
	for index, row := range rows {
		y := top + rowHeight*index
		fmt.Fprintf(&chart, `<text x="%d" y="%d" text-anchor="end">%s</text>`+"\n", left-8, y+13, html.EscapeString(row.Name))
		if name, ratio := row.FindBestTool(); name != "" {
			width := max(int(min(ratio, maxRatio)*unitWidth), 1)
			fmt.Fprintf(&chart, `<rect x="%d" y="%d" width="%d" height="16" fill="#2a6fb0"/><text x="%d" y="%d">%#.3g (%s; %s %s)</text>`+"\n",
				left, y, width, left+width+6, y+13, ratio, humanize.Bytes(uint64(row.Bytes[WispName])), name, humanize.Bytes(uint64(row.Bytes[name])))
		}
	}
	return chart.String() + "</svg>\n"
}
