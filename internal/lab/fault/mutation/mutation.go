// Package mutation shows that the checkers can fail. It builds wisp without one guard at a time, with
// "go build -overlay", so the product contains no switch for that.
package mutation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/fault"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Options configure CheckGuards.
type Options struct {
	Directory string
	// BinaryDirectory, unless empty, caches the binaries by guard.
	BinaryDirectory string
	Seed            uint64
	Duration        time.Duration
	MaxRunCount     int
	ParallelCount   int
	Logger          *slog.Logger
}

// Result describes the runs of one Mutation, up to the first in which its checker failed.
type Result struct {
	Mutation
	RunCount, FaultCount, ViolationCount int
}

// ListGuards returns the names of all guards.
func ListGuards() (guards []string) {
	for _, mutation := range mutations {
		guards = append(guards, mutation.Guard)
	}
	return guards
}

// CheckGuards tests the given guards, or all, of the source tree in the working directory. It returns an error
// for each one whose removal its checker did not detect.
func CheckGuards(ctx context.Context, guards []string, options Options) ([]Result, error) {
	if len(guards) == 0 {
		guards = ListGuards()
	}
	results, failures := make([]Result, len(guards)), make([]error, len(guards))
	for index, guard := range guards {
		mutationIndex := slices.Index(ListGuards(), guard)
		if mutationIndex < 0 {
			return nil, fmt.Errorf("unknown guard %q: expected one of %s", guard, strings.Join(ListGuards(), ", "))
		}
		results[index].Mutation = mutations[mutationIndex]
	}
	var group errgroup.Group
	group.SetLimit(max(options.ParallelCount, 1))
	for index, guard := range guards {
		group.Go(func() error {
			if err := results[index].runUntilDetected(ctx, options); err != nil {
				failures[index] = fmt.Errorf("guard %s: %w", guard, err)
			}
			return nil
		})
	}
	return results, cmp.Or(group.Wait(), errors.Join(failures...))
}

func (r *Result) runUntilDetected(ctx context.Context, options Options) error {
	directory, err := os.MkdirTemp(options.Directory, r.Guard+"-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable, err := filepath.Abs(filepath.Join(cmp.Or(options.BinaryDirectory, directory), "wisp-without-"+r.Guard))
	if err != nil {
		return err
	}
	if _, err := os.Stat(executable); err != nil {
		if err := r.buildBinary(ctx, directory, executable); err != nil {
			return err
		}
	}
	for r.ViolationCount == 0 && err == nil {
		if r.RunCount >= options.MaxRunCount {
			return fmt.Errorf("checker %s reported no violation in %d runs", r.Checker, r.RunCount)
		}
		seed := options.Seed + uint64(r.RunCount)
		err = r.addRun(ctx, options.Logger, fault.Options{
			Executable: executable, Directory: filepath.Join(directory, fmt.Sprint(seed)), Schedule: r.Schedule, Seed: seed, Duration: options.Duration,
		})
	}
	return err
}

func (r *Result) addRun(ctx context.Context, logger *slog.Logger, options fault.Options) error {
	recorded, err := fault.RecordRun(ctx, options)
	if err != nil && !errors.Is(err, workload.ErrViolation) {
		if !errors.As(err, new(*protocol.Error)) {
			return err
		}
		// A missing guard can also break the setup, as when a stale read misses a token. That is no detection.
		logger.Warn("the registry refused a request of the harness", "guard", r.Guard, "seed", options.Seed, "error", err)
	}
	report := history.NewReport()
	report.AddHistory(recorded, recorded.RunCheckers(0))
	r.RunCount++
	r.FaultCount += report.FaultCount
	for _, verdict := range report.Verdicts {
		if verdict.Checker == r.Checker {
			r.ViolationCount = len(verdict.Violations)
		}
		if len(verdict.Violations) > 0 {
			logger.Info("a checker failed", "guard", r.Guard, "seed", options.Seed, "checker", verdict.Checker, "first_violation", verdict.Violations[0])
		}
	}
	return context.Cause(ctx)
}
