package packstore

// A survey finds the replicas of all packs without sending their names. Every node mirrors the catalog, so each compares
// its disk with its own mirror and reports only what it lacks. That answers for every record that was the same in all mirrors.

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// survey is an estimate of the presence of all replicas: see replica.Directory.FindAbsentFiles. It selects what to
// repair, but no deletion rests on it.
type survey struct {
	// records are those of the readable packs, in no particular order.
	records []catalog.Record
	reports map[string]nodeReport
	// unsupportedNames are the nodes with the outcome reportUnsupported.
	unsupportedNames []string
	// revision is included in every report. checked has the presence of the records that the reports do not cover.
	revision int64
	checked  presence
}

// nodeReport is the result of asking one node for its absent replicas.
type nodeReport struct {
	outcome  reportOutcome
	isAbsent map[uuid.UUID]bool
}

type reportOutcome uint8

const (
	// reportNodeHasLeft is the outcome of a node that was not asked.
	reportNodeHasLeft reportOutcome = iota
	reportReceived
	reportUnreachable
	// reportUnsupported is that of a node of release 3.
	reportUnsupported
)

// listLocalAbsentReplicas returns the IDs of the replicas that this node lacks, by a catalog of at least revision.
func (s *Store) listLocalAbsentReplicas(ctx context.Context, revision int64) ([]uuid.UUID, error) {
	if err := s.catalog.WaitForRevision(ctx, revision); err != nil {
		return nil, err
	}
	return s.cluster.local.FindAbsentFiles(s.listLocalReplicas)
}

func (s *Store) listLocalReplicas() []replica.File {
	records := s.catalog.ListUnordered()
	files := make([]replica.File, 0, len(records))
	for _, record := range records {
		for _, listed := range record.Value.Replicas {
			if listed.Node == s.cluster.localName {
				files = append(files, record.Value.GetFile(listed))
			}
		}
	}
	return files
}

// surveyReplicas covers a catalog and a list of nodes that are at least as new as the call.
func (s *Store) surveyReplicas(ctx context.Context) (_ *survey, err error) {
	if err := errors.Join(s.catalog.Sync(ctx), s.cluster.members.Sync(ctx)); err != nil {
		return nil, err
	}
	result := &survey{revision: s.catalog.Revision()}
	result.reports = queryNodes(s.cluster, func(name string) (nodeReport, error) { return s.requestReport(ctx, name, result.revision), nil })
	for name, report := range result.reports {
		if report.outcome == reportUnsupported {
			result.unsupportedNames = append(result.unsupportedNames, name)
		}
	}

	// No reporter's mirror was newer than this one is now, so a record that has not changed since result.revision was in each.
	if err := s.catalog.Sync(ctx); err != nil {
		return nil, err
	}
	result.records = slices.DeleteFunc(s.catalog.ListUnordered(), isUnreadable)
	var uncovered []catalog.Record
	for _, record := range result.records {
		if !result.isCoveredByReports(record) {
			uncovered = append(uncovered, record)
		}
	}
	result.checked, err = s.checkPresence(ctx, uncovered, math.MaxInt)
	return result, err
}

func (s *Store) requestReport(ctx context.Context, nodeName string, revision int64) nodeReport {
	absent, err := s.calls.listAbsentReplicas.invokeOnNode(ctx, s.cluster, nodeName, revision)
	if errors.Is(err, protocol.ErrUnknownRoute) {
		return nodeReport{outcome: reportUnsupported}
	} else if err != nil {
		return nodeReport{outcome: reportUnreachable}
	}
	report := nodeReport{outcome: reportReceived, isAbsent: make(map[uuid.UUID]bool, len(absent))}
	for _, replicaID := range absent {
		report.isAbsent[replicaID] = true
	}
	return report
}

func (v *survey) isCoveredByReports(record catalog.Record) bool {
	return record.Revision <= v.revision && !slices.ContainsFunc(v.unsupportedNames, func(name string) bool { return isListedOn(record.Value, name) })
}

// listConfirmed returns the replicas of record that their nodes hold, in the order of the record.
func (v *survey) listConfirmed(record catalog.Record) []catalog.Replica {
	if !v.isCoveredByReports(record) {
		return v.checked.listConfirmed(record)
	}
	return selectReplicas(record, func(listed catalog.Replica) bool {
		report := v.reports[listed.Node]
		return report.outcome == reportReceived && !report.isAbsent[listed.ID]
	})
}

// visitInParallel calls visit with disjoint parts of v.records. Most of a record's time is spent on cache misses.
func (v *survey) visitInParallel(visit func([]catalog.Record)) {
	const minPartLength, maxPartCount = 10_000, 4
	var visits sync.WaitGroup
	for part := range slices.Chunk(v.records, max(minPartLength, len(v.records)/maxPartCount+1)) {
		visits.Go(func() { visit(part) })
	}
	visits.Wait()
}

// listUnreachableNodes returns, in order, the nodes that have listed replicas and did not answer.
func (v *survey) listUnreachableNodes() []string {
	names := slices.Clone(v.checked.unreachableNodes)
	for name, report := range v.reports {
		hasReplica := func(record catalog.Record) bool { return isListedOn(record.Value, name) }
		if report.outcome == reportUnreachable && slices.ContainsFunc(v.records, hasReplica) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// selectReplicas returns the replicas of record that satisfy isSelected. The caller must not modify the result.
func selectReplicas(record catalog.Record, isSelected func(catalog.Replica) bool) []catalog.Replica {
	isOmitted := func(listed catalog.Replica) bool { return !isSelected(listed) }
	if !slices.ContainsFunc(record.Value.Replicas, isOmitted) {
		return record.Value.Replicas
	}
	return slices.DeleteFunc(slices.Clone(record.Value.Replicas), isOmitted)
}

func isListedOn(value catalog.Pack, nodeName string) bool {
	return slices.ContainsFunc(value.Replicas, func(listed catalog.Replica) bool { return listed.Node == nodeName })
}

// listHolders returns the distinct nodes of replicas.
func listHolders(replicas []catalog.Replica) []string {
	names := make([]string, 0, len(replicas))
	for _, listed := range replicas {
		if !slices.Contains(names, listed.Node) {
			names = append(names, listed.Node)
		}
	}
	return names
}
