package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// The keys of these tables are a site's name, and the hexadecimal Robot.KeyDigest.
const (
	siteLabelTable  = "site-labels"
	robotLabelTable = "robot-labels"
)

// labelRecord exists only for a site or robot that has labels: 1 to rollout.MaxLabelCount of them.
type labelRecord struct {
	Values protocol.Labels `cbor:"1,keyasint"`
}

func (r labelRecord) describeWrite() string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(r.Values)) {
		pairs = append(pairs, key+"="+r.Values[key])
	}
	return strings.Join(pairs, ",")
}

// LabelStore holds the labels of sites and robots. Those of a robot belong to its key, so they outlast renames and moves.
// No tag's record depends on them.
type LabelStore struct {
	subject
	sites, robots           *kv.Table[labelRecord]
	siteMirror, robotMirror *kv.Mirror[labelRecord]
}

func newLabelStore(shared subject) *LabelStore {
	return &LabelStore{subject: shared, sites: kv.NewTable[labelRecord](shared.db, siteLabelTable), robots: kv.NewTable[labelRecord](shared.db, robotLabelTable)}
}

func (s *LabelStore) openMirrors(ctx context.Context) (err error) {
	if s.siteMirror, err = kv.NewMirror(ctx, s.sites); err == nil {
		s.robotMirror, err = kv.NewMirror(ctx, s.robots)
	}
	return err
}

// SyncLabels makes GetSiteLabels and GetRobotLabels reflect every change that completed before the call.
func (s *LabelStore) SyncLabels(ctx context.Context) error {
	if err := s.siteMirror.Sync(ctx); err != nil {
		return err
	}
	return s.robotMirror.Sync(ctx)
}

// GetSiteLabels returns this node's possibly stale labels of site.
func (s *LabelStore) GetSiteLabels(site string) protocol.Labels {
	return s.siteMirror.Get(site).Value.Values
}

// GetRobotLabels returns siteLabels, overlaid with this node's possibly stale labels of robot.
func (s *LabelStore) GetRobotLabels(robot Robot, siteLabels protocol.Labels) protocol.Labels {
	if s.robotMirror.CountRecords() == 0 {
		return siteLabels
	}
	own := s.robotMirror.Get(robot.KeyDigest().Hex()).Value.Values
	switch {
	case len(own) == 0:
		return siteLabels
	case len(siteLabels) == 0:
		return own
	}
	merged := maps.Clone(siteLabels)
	maps.Copy(merged, own)
	return merged
}

// ChangeLabels implements protocol.ChangeLabels.
func (s *LabelStore) ChangeLabels(ctx context.Context, change protocol.LabelChange) (protocol.LabelSet, error) {
	if err := cmp.Or(protocol.ValidateName("site", change.Site), rollout.ValidateLabelChange(change)); err != nil {
		return protocol.LabelSet{}, err
	}
	return kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (result protocol.LabelSet, err error) {
		transaction.AuditPrefix = "labels: "
		if change.Robot == "" {
			result.Labels, err = s.prepareSiteChange(ctx, transaction, change)
			return result, err
		}

		robot, err := s.store.Robots.getRobotForUpdate(ctx, transaction, protocol.RobotRequest{Site: change.Site, Robot: change.Robot})
		if err != nil {
			return result, err
		}
		site, err := s.sites.Get(ctx, change.Site)
		if err != nil {
			return result, err
		}
		result.SiteLabels = site.Value.Values
		result.Labels, err = s.prepareChange(ctx, transaction, s.robots, robot.Value.KeyDigest().Hex(), change)
		return result, err
	})
}

func (s *LabelStore) prepareSiteChange(ctx context.Context, transaction *kv.Transaction, change protocol.LabelChange) (protocol.Labels, error) {
	_, isKnown, err := s.store.Sites.readAccess(ctx, &kv.Transaction{}, change.Site)
	if err != nil {
		return nil, err
	}
	if !isKnown {
		return nil, protocol.Errorf(protocol.CodeNotFound, `site %q not found: "wisp token create --site" creates a site`, change.Site)
	}
	return s.prepareChange(ctx, transaction, s.sites, change.Site, change)
}

// prepareChange adds the write of a record, if change has any label, to transaction, and returns the labels after it.
func (s *LabelStore) prepareChange(ctx context.Context, transaction *kv.Transaction, table *kv.Table[labelRecord], key string, change protocol.LabelChange) (protocol.Labels, error) {
	stored, err := kv.GetForUpdate(ctx, transaction, table, key)
	if err != nil || len(change.Added)+len(change.RemovedKeys) == 0 {
		return stored.Value.Values, err
	}
	values := protocol.Labels{}
	maps.Copy(values, stored.Value.Values)
	maps.Copy(values, change.Added)
	for _, removed := range change.RemovedKeys {
		delete(values, removed)
	}

	switch {
	case len(values) > rollout.MaxLabelCount:
		return nil, protocol.Errorf(protocol.CodeInvalid, "the change leaves %d labels, expected at most %d", len(values), rollout.MaxLabelCount)
	case len(values) == 0:
		transaction.Then = append(transaction.Then, table.Delete(key))
	default:
		transaction.Then = append(transaction.Then, table.Put(key, labelRecord{values}))
	}
	return values, s.store.Format.RequireUpgradedNodes(ctx, Release4FormatVersion)
}

// prepareRobotRemoval adds the deletion of the labels of robot to transaction.
func (s *LabelStore) prepareRobotRemoval(ctx context.Context, transaction *kv.Transaction, robot Robot) error {
	stored, err := kv.GetForUpdate(ctx, transaction, s.robots, robot.KeyDigest().Hex())
	if stored.Exists() {
		transaction.Then = append(transaction.Then, s.robots.Delete(stored.Key))
	}
	return err
}

// describeRobotKey returns the site and name of the robot whose labels are stored under key.
func (s *LabelStore) describeRobotKey(key string) string {
	robot := s.store.Robots.robotMirror.Get(key[:min(len(key), robotRecordKeyLength)])
	if !robot.Exists() {
		return key
	}
	return formatRobotName(robot.Value.Site, robot.Value.Name)
}
