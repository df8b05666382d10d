package delta

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// Units become longer from maxShortUnitCount on, which keeps 4 cores equally busy.
	maxShortUnitCount = 16
	// unitStep is the granularity of the boundaries of units.
	unitStep = 256 << 10
	// maxUnitWorkerCount limits the units of one window that are coded at once.
	maxUnitWorkerCount = 4
)

// Unit is a part of a window that is coded at one level.
type Unit struct {
	Content []byte
	// EstimateCost is as for Alignment.
	EstimateCost func(Level) Cost
}

// UnitPolicy decides how a window is divided and coded.
type UnitPolicy struct {
	// MinTime is the least estimated time of a unit. Each unit learns its statistics again, which costs a few KB.
	MinTime     time.Duration
	SelectLevel func(Unit) Level
}

// EncodeWindow returns the window stream of target. base has the files of window at their Window.ListBaseOffsets.
// Without a base, target needs only the window and the ranges of executable.LoadHeaders.
func EncodeWindow(ctx context.Context, window Window, base, target []byte, policy UnitPolicy) ([]byte, error) {
	if err := window.Validate(); err != nil {
		return nil, err
	}
	model, err := openWindowModel(window, base)
	defer model.closeLabels()
	if err != nil {
		return nil, err
	}
	model.target = target[:window.TargetSize]
	if err := model.alignTarget(ctx); err != nil {
		return nil, err
	}
	model.limitMatches(maxWindowMatchCount)

	header := arith.NewEncoder()
	if err := model.codeHeader(&fileCoder{ctx: ctx}, header, len(model.matches)); err != nil {
		return nil, err
	}
	units := model.listUnits(policy)
	payloads, err := model.encodeUnits(ctx, units)
	if err != nil {
		return nil, err
	}

	var output wire.Writer
	output.WriteCount(len(model.matches))
	output.WriteCount(len(units))
	for index, unit := range units {
		output.WriteCount(int(unit.level))
		output.WriteCount(unit.end - unit.start)
		output.WriteCount(len(payloads[index]))
	}
	output.WriteRaw(header.Finish())
	for _, payload := range payloads {
		output.WriteRaw(payload)
	}
	return output, nil
}

// listUnits divides the window into units of equal estimated time. Without a base, a unit would lose the repeats of the others.
func (m *windowModel) listUnits(policy UnitPolicy) (units []unitHeader) {
	var steps []work
	var total work
	for start := m.Start; start < m.End; {
		end := min(start/unitStep*unitStep+unitStep, m.End)
		steps, start = append(steps, m.selectRange(start, end).measureWork()), end
		total.addWork(steps[len(steps)-1])
	}
	estimateTime := func(measured work) time.Duration { return measured.estimateCost(&Alignment{}, LevelDefault).Time }
	unitCount := max(min(estimateTime(total)/policy.MinTime, maxShortUnitCount), 1)
	if len(m.base) == 0 {
		unitCount = 1
	}

	var current, completed work
	for index, step := range steps {
		current.addWork(step)
		completed.addWork(step)
		if index < len(steps)-1 && estimateTime(completed) <= estimateTime(total)*time.Duration(len(units)+1)/unitCount {
			continue
		}

		unit := unitHeader{start: m.Start + completed.size - current.size, end: m.Start + completed.size}
		unit.level = policy.SelectLevel(Unit{m.target[unit.start:unit.end], func(level Level) Cost { return current.estimateCost(&m.Alignment, level) }})
		units, current = append(units, unit), work{}
	}
	return units
}

func (m *windowModel) encodeUnits(ctx context.Context, units []unitHeader) ([][]byte, error) {
	payloads, failures := make([][]byte, len(units)), make([]error, len(units))
	var startedCount atomic.Int64
	encodeRemaining := func() {
		for index := int(startedCount.Add(1) - 1); index < len(units); index = int(startedCount.Add(1) - 1) {
			coder := arith.NewEncoder()
			failures[index] = scratch.Guard(func() error { return m.codeUnit(&fileCoder{ctx: ctx, output: io.Discard}, coder, units[index]) })
			payloads[index] = coder.Finish()
		}
	}

	tasks := make([]func(), min(len(units), maxUnitWorkerCount))
	for index := range tasks {
		tasks[index] = encodeRemaining
	}
	parallel.RunTasks(tasks...)
	return payloads, errors.Join(failures...)
}
