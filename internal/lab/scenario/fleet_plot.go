package scenario

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

const (
	plotLeft, plotTop, plotWidth, plotHeight = 70, 40, 720, 300
	legendRowHeight                          = 20
	// maxCurvePoints bounds the size of the file.
	maxCurvePoints = 300
)

var plotColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// FormatPlot returns an SVG plot of the share of robots that are ready over time, with one solid curve for
// each update and a dashed one for its floors.
func (r *FleetReport) FormatPlot() string {
	steps := slices.DeleteFunc(slices.Clone(r.Steps), func(step FleetStepResult) bool { return step.Summary.ReadySeconds.Max == 0 })
	longestSeconds := 1.0
	for _, step := range steps {
		longestSeconds = max(longestSeconds, step.Summary.ReadySeconds.Max)
	}
	const tickCount, bottom = 10, plotTop + plotHeight
	axisSeconds := tickCount * math.Ceil(longestSeconds/tickCount)

	var plot strings.Builder
	fmt.Fprintf(&plot, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="22" font-weight="bold">Robots ready, by seconds since the tag moved (dashed: payload / link rate)</text>
`, plotLeft+plotWidth+30, bottom+40+legendRowHeight*len(steps), plotLeft)
	for tick := range tickCount + 1 {
		x, y := plotLeft+tick*plotWidth/tickCount, bottom-tick*plotHeight/tickCount
		fmt.Fprintf(&plot, `<path d="M%d %dV%dM%d %dh%d" stroke="#e4e4e4"/>`, x, plotTop, bottom, plotLeft, y, plotWidth)
		fmt.Fprintf(&plot, `<text x="%d" y="%d" text-anchor="middle">%g</text>`, x, bottom+18, axisSeconds*float64(tick)/tickCount)
		fmt.Fprintf(&plot, `<text x="%d" y="%d" text-anchor="end">%d%%</text>`+"\n", plotLeft-8, y+4, 100*tick/tickCount)
	}
	for index, step := range steps {
		var ready, floors []float64
		for _, site := range step.Sites {
			ready = append(ready, site.ReadySeconds...)
			floors = append(floors, slices.Repeat([]float64{site.FloorSeconds}, len(site.ReadySeconds))...)
		}
		y := bottom + 40 + legendRowHeight*index
		fmt.Fprintf(&plot, `<g fill="none" stroke="%s"><path d="M%s M%d %dh24" stroke-width="2"/><path d="M%s" stroke-dasharray="3 4"/></g>`,
			plotColors[index%len(plotColors)], formatCurve(ready, axisSeconds), plotLeft, y, formatCurve(floors, axisSeconds))
		fmt.Fprintf(&plot, `<text x="%d" y="%d">%s (%d robots)</text>`+"\n", plotLeft+32, y+4, html.EscapeString(step.Name), len(ready))
	}
	return plot.String() + "</svg>\n"
}

// formatCurve sorts seconds and returns the points of their cumulative distribution.
func formatCurve(seconds []float64, axisSeconds float64) string {
	slices.Sort(seconds)
	var points []string
	for index, value := range seconds {
		if index%(len(seconds)/maxCurvePoints+1) == 0 || index == len(seconds)-1 {
			fraction := float64(index+1) / float64(len(seconds))
			points = append(points, fmt.Sprintf("%.1f,%.1f", plotLeft+plotWidth*value/axisSeconds, plotTop+plotHeight*(1-fraction)))
		}
	}
	return strings.Join(points, " ")
}
