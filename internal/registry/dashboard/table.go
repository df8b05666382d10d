package dashboard

import (
	"maps"
	"slices"
)

// maxRowCount keeps a table usable in a fleet of any size. Rows that need attention come first.
const maxRowCount = 100

// table holds the first of Count rows.
type table[Row any] struct {
	Rows  []Row
	Count int
}

// newTable keeps the order of rows with equal ranks.
func newTable[Row any](rows []Row, getRank func(Row) int) table[Row] {
	rowsByRank := map[int][]Row{}
	for _, row := range rows {
		if rank := getRank(row); len(rowsByRank[rank]) < maxRowCount {
			rowsByRank[rank] = append(rowsByRank[rank], row)
		}
	}

	var first []Row
	for _, rank := range slices.Sorted(maps.Keys(rowsByRank)) {
		first = append(first, rowsByRank[rank]...)
	}
	return table[Row]{first[:min(len(first), maxRowCount)], len(rows)}
}

// findRank returns the index of the first true condition, or their number if there is none.
func findRank(conditions ...bool) int {
	if index := slices.Index(conditions, true); index >= 0 {
		return index
	}
	return len(conditions)
}
