package dashboard

import (
	"fmt"
	"slices"
	"strings"
)

// The plot's size in SVG units. It has one point per unit of width, whatever the number of robots.
const plotWidth, plotHeight = 500, 100

// plot is the share of ready robots over time.
type plot struct {
	// Points is the attribute of an SVG polyline.
	Points             string
	StartTime, EndTime int64
}

// buildPlot sorts readyTimes. A robot that had the version before releaseTime, as after a rollback, is ready from the start.
func buildPlot(readyTimes []int64, robotCount int, releaseTime, now int64) plot {
	slices.Sort(readyTimes)
	result := plot{StartTime: min(releaseTime, now) - 1, EndTime: now}
	if len(readyTimes) > 0 && len(readyTimes) == robotCount {
		result.EndTime = min(now, max(releaseTime, readyTimes[len(readyTimes)-1])+1)
	}

	var points strings.Builder
	for column := range int64(plotWidth + 1) {
		readyCount, _ := slices.BinarySearch(readyTimes, result.StartTime+(result.EndTime-result.StartTime)*column/plotWidth+1)
		fmt.Fprintf(&points, "%d,%.1f ", column, plotHeight*(1-float64(readyCount)/float64(max(robotCount, 1))))
	}
	result.Points = points.String()
	return result
}
