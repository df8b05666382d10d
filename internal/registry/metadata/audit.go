package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// AuditEntryLimit applies to each scope separately, so that no token can displace the entries of a higher scope.
	AuditEntryLimit = 10_000
	// auditPruningInterval is the number of entries that a node writes between two prunings.
	auditPruningInterval = 200
	// An entry counts toward AuditEntryLimit once for every auditChangesPerEntry changes.
	auditChangesPerEntry = 8
	maxAuditSiteCount    = 50
	maxAuditDetailLength = 400
)

// auditedKinds maps each audited table to its protocol.AuditChange.Kind.
var auditedKinds = map[string]string{
	"tags": "tag", "versions": "version", "tokens": "token", "robots": "robot", "revoked-robot-names": "robot", "site-uplinks": "uplink",
	"webhooks":    "webhook",
	"site-access": "site", "site-activation": "activation", siteLabelTable: "site", robotLabelTable: "robot",
	"retention": "retention", "collection-schedule": "schedule", "nodes": "node", "restore": "restore", loginRuleTableName: "oidc",
}

// auditDescriber is a value that describes its own write. An empty result is not audited. Other values appear as JSON.
type auditDescriber interface{ describeWrite() string }

type auditedKey struct{}

// WithAudit returns a context whose changes are audited although no token makes them.
func WithAudit(ctx context.Context) context.Context {
	return context.WithValue(ctx, auditedKey{}, true)
}

// AuditLog records who made each change.
type AuditLog struct {
	subject
	// auditCount counts the entries that this process has tried to write.
	auditCount      atomic.Uint64
	auditPruningDue notify.Signal
}

func (s *AuditLog) getAuditTable() *kv.Table[protocol.AuditEntry] {
	return kv.NewTable[protocol.AuditEntry](s.db, "audit")
}

func (s *AuditLog) getActor(ctx context.Context) protocol.Actor {
	caller := access.GetPrincipal(ctx)
	if caller.TokenID == "" {
		return protocol.Actor{}
	}
	if identity := caller.Identity; !identity.IsZero() {
		return protocol.Actor{TokenID: caller.TokenID, Scope: caller.Scope, Description: identity.Name, Identity: identity.String()}
	}
	return protocol.Actor{TokenID: caller.TokenID, Scope: caller.Scope, Description: s.store.Tokens.tokenMirror.Get(caller.TokenID).Value.Info.Description}
}

// buildAuditWrites returns the write that records who commits transaction, or none if it changes nothing audited.
func (s *AuditLog) buildAuditWrites(ctx context.Context, transaction kv.Transaction) []kv.Operation {
	if access.GetPrincipal(ctx).TokenID == "" && ctx.Value(auditedKey{}) == nil {
		return nil
	}

	var changes []protocol.AuditChange
	for _, operation := range transaction.Then {
		if change := s.describeOperation(operation); change.Detail != "" {
			change.Detail = transaction.AuditPrefix + protocol.TruncateText(change.Detail, maxAuditDetailLength)
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		return nil
	}

	if s.auditCount.Add(1)%auditPruningInterval == 0 {
		s.auditPruningDue.Broadcast()
	}
	now, actor := s.store.Clock.getTime(), s.getActor(ctx)
	entry := protocol.AuditEntry{UnixTime: now.Unix(), Actor: actor, Changes: changes}
	return []kv.Operation{s.getAuditTable().Put(fmt.Sprintf("%s/%020d-%.8s", actor.Scope, now.UnixNano(), rand.Text()), entry)}
}

func (s *AuditLog) describeOperation(operation kv.Operation) protocol.AuditChange {
	table, name, _ := strings.Cut(operation.RecordKey(), "/")
	change := protocol.AuditChange{Kind: auditedKinds[table], Name: name}
	if robot, isRobot := operation.Value().(Robot); isRobot { // It is stored under its key.
		change.Name = formatRobotName(robot.Site, robot.Name)
	}
	if table == robotLabelTable {
		change.Name = s.store.Labels.describeRobotKey(name)
	}
	describer, isDescriber := operation.Value().(auditDescriber)
	switch {
	case change.Kind == "" || operation.IsRaw():
	case operation.Value() == nil:
		change.Detail = "deleted"
	case isDescriber:
		change.Detail = describer.describeWrite()
	default:
		encoded, _ := json.Marshal(operation.Value()) // Records hold only types that JSON can represent.
		change.Detail = "set to " + string(encoded)
	}
	return change
}

func formatAuditPrefix(change protocol.RolloutChange) string {
	if selection := change.Selection; selection != nil {
		change.Sites = selection.Sites
		change.Action += protocol.RolloutAction(fmt.Sprintf(" selector=%q robots-per-site=%d percent=%d", selection.Selector, selection.RobotsPerSite, selection.Percent))
	}
	if len(change.Robots) > 0 {
		change.Sites = nil
		for _, robot := range change.Robots {
			change.Sites = append(change.Sites, formatRobotName(robot.Site, robot.Robot))
		}
	}
	sites := strings.Join(change.Sites[:min(len(change.Sites), maxAuditSiteCount)], ",")
	if len(change.Sites) > maxAuditSiteCount {
		sites += fmt.Sprintf(" and %d more sites", len(change.Sites)-maxAuditSiteCount)
	}
	if change.IgnoresWindow {
		sites += "--ignore-window"
	}
	return strings.TrimSpace(fmt.Sprint(change.Action, " ", sites)) + ": "
}

func describeTagEvent(event protocol.TagEvent) string {
	rollout := event.Rollout
	if event.IsDeletion {
		return "deleted"
	}

	detail := fmt.Sprintf("sequence %d names %s", event.Sequence, event.Version)
	if !rollout.Candidate.IsZero() {
		detail += fmt.Sprintf("; %s goes to %d sites", rollout.Candidate, len(rollout.Sites))
	}
	if len(rollout.Robots) > 0 {
		detail += fmt.Sprintf(" and %d robots", len(rollout.Robots))
	}
	if rollout.IsPaused {
		detail += "; " + cmp.Or(rollout.PauseReason, "paused")
	}
	for _, version := range slices.Compact(slices.SortedFunc(maps.Values(rollout.Pins), object.Digest.Compare)) {
		if len(detail) <= maxAuditDetailLength {
			detail += fmt.Sprintf("; %.12s is pinned", version.Hex())
		}
	}
	return detail
}

// describeWrite omits a version, which every write of a tag rewrites.
func (Version) describeWrite() string { return "" }

func (t tokenState) describeWrite() string {
	switch info := t.Info; {
	case info.IsRevoked && info.Robot != "":
		return "revoked, with robot " + formatRobotName(info.Site, info.Robot)
	case info.IsRevoked:
		return "revoked"
	case t.HasDeferredRevocation:
		return "to be revoked once another admin token is confirmed"
	case info.Robot != "": // The robot's record describes the change.
		return ""
	default:
		return strings.TrimSpace(fmt.Sprint("created with scope ", info.Scope, " ", cmp.Or(info.Site, info.VisibleSite))) + ", for the repositories " + cmp.Or(strings.Join(info.Repositories, ", "), "*")
	}
}

func (r Robot) describeWrite() string {
	if r.IsRemoved {
		return "removed"
	}
	return "enrolled with token " + r.TokenID
}

func (r restoreState) describeWrite() string {
	switch {
	case r.IsFinished:
		return "finished"
	case r.Hold == holdConfirmed:
		return "confirmed"
	default:
		return ""
	}
}

// ListAuditEntries implements protocol.ListAuditEntries.
func (s *AuditLog) ListAuditEntries(ctx context.Context, _ protocol.Empty) ([]protocol.AuditEntry, error) {
	records, _, err := s.getAuditTable().List(ctx, "")
	slices.SortFunc(records, func(left, right kv.Record[protocol.AuditEntry]) int {
		_, leftTime, _ := strings.Cut(left.Key, "/")
		_, rightTime, _ := strings.Cut(right.Key, "/")
		return cmp.Compare(leftTime, rightTime)
	})

	entries := make([]protocol.AuditEntry, len(records))
	for index, record := range records {
		entries[index] = record.Value
	}
	return entries, err
}

// StartAuditPruning keeps the audit log near AuditEntryLimit until the store closes.
func (s *AuditLog) StartAuditPruning() {
	s.db.StartTask(func(ctx context.Context) {
		_ = s.auditPruningDue.WaitUntil(ctx, func() bool { // The only error is that of the lifetime.
			if err := s.PruneAuditEntries(ctx, AuditEntryLimit); err != nil && ctx.Err() == nil {
				s.logger.Warn("prune the audit log", "error", err)
			}
			return false
		})
	})
}

// PruneAuditEntries deletes all but the keptCount latest writes of each scope, so that a wrong clock selects none.
func (s *AuditLog) PruneAuditEntries(ctx context.Context, keptCount int) error {
	table := s.getAuditTable()
	records, _, err := table.List(ctx, "")
	slices.SortStableFunc(records, func(left, right kv.Record[protocol.AuditEntry]) int {
		return cmp.Compare(left.Revision, right.Revision)
	})

	var deletions []kv.Operation
	counts := map[protocol.Scope]int{}
	for _, record := range slices.Backward(records) {
		counts[record.Value.Actor.Scope] += 1 + (len(record.Value.Changes)-1)/auditChangesPerEntry
		if counts[record.Value.Actor.Scope] > keptCount {
			deletions = append(deletions, table.Delete(record.Key))
		}
	}
	for batch := range slices.Chunk(deletions, kv.MaxTransactionSize) {
		if _, err := s.db.Commit(ctx, kv.Transaction{Then: batch}); err != nil {
			return err
		}
	}
	return err
}
