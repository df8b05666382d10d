package gc

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	day             = 24 * time.Hour
	policyChangeKey = "latest"
)

type versionRecord = kv.Record[metadata.Version]

// SetPolicy implements protocol.SetRetentionPolicy.
func (s *Service) SetPolicy(ctx context.Context, policy protocol.RetentionPolicy) (protocol.Empty, error) {
	if err := protocol.ValidateRepository(strings.TrimSuffix(policy.Pattern, "/*")); err != nil && policy.Pattern != "*" {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeInvalid, "invalid pattern: expected REPOSITORY, PREFIX/* or *: %w", err)
	}
	return kv.ApplyRequest(ctx, s.metadata.KV, func(transaction *kv.Transaction) (protocol.Empty, error) {
		s.appendPolicyWrite(transaction, s.policies.Put(policy.Pattern, policy))
		return protocol.Empty{}, nil
	})
}

func (s *Service) deletePolicy(ctx context.Context, pattern string) (protocol.Empty, error) {
	return kv.ApplyRequest(ctx, s.metadata.KV, func(transaction *kv.Transaction) (protocol.Empty, error) {
		record, err := s.policies.Get(ctx, pattern)
		if err == nil && !record.Exists() {
			err = protocol.Errorf(protocol.CodeNotFound, "no retention policy has the pattern %q", pattern)
		}
		transaction.If = append(transaction.If, s.policies.IfUnchanged(record))
		s.appendPolicyWrite(transaction, s.policies.Delete(pattern))
		return protocol.Empty{}, err
	})
}

// getPolicyChangeTable holds one record, under policyChangeKey, which every write of a policy rewrites.
func (s *Service) getPolicyChangeTable() *kv.Table[protocol.Empty] {
	return kv.NewTable[protocol.Empty](s.metadata.KV, "retention-change")
}

func (s *Service) appendPolicyWrite(transaction *kv.Transaction, write kv.Operation) {
	transaction.Then = append(transaction.Then, write, s.getPolicyChangeTable().Put(policyChangeKey, protocol.Empty{}))
}

func (s *Service) listPolicies(ctx context.Context, _ protocol.Empty) ([]protocol.RetentionPolicy, error) {
	records, _, err := s.policies.List(ctx, "")
	policies := []protocol.RetentionPolicy{}
	for _, record := range records {
		policies = append(policies, record.Value)
	}
	return policies, err
}

// retentionInput is everything that decides which versions expire.
type retentionInput struct {
	policies map[string]protocol.RetentionPolicy
	versions []versionRecord
	isTagged map[protocol.Reference]bool
	// isInUse has Roots.Images.
	isInUse map[object.Digest]bool
	uptime  time.Duration
}

// retentionGroup is a set of versions that share one RetentionPolicy.KeepLast. Artifacts, such as build caches,
// have their own, so that they displace no image.
type retentionGroup struct {
	repository string
	isArtifact bool
}

// selectExpired returns the versions that their repository's policy does not keep, newest first.
func (r retentionInput) selectExpired() (expired []versionRecord, err error) {
	slices.SortFunc(r.versions, func(left, right versionRecord) int {
		return cmp.Or(right.Value.CompareCreation(left.Value), cmp.Compare(right.Revision, left.Revision))
	})

	unusedCounts := map[retentionGroup]uint32{}
	for _, record := range r.versions {
		reference := record.Value.Reference()
		policy, found := r.findPolicy(reference.Repository)
		if !found || r.isTagged[reference] || r.isInUse[reference.Digest] {
			continue
		}
		version, err := manifest.DecodeVersion(record.Value.Content)
		if err != nil {
			return nil, fmt.Errorf("decode version %s: %w", record.Key, err)
		}

		// All artifacts have the same empty manifest.
		group := retentionGroup{reference.Repository, version.Platforms[0].Platform == manifest.ArtifactPlatform && len(version.Platforms) == 1}
		if !group.isArtifact && slices.ContainsFunc(version.Platforms, func(platform manifest.PlatformManifest) bool { return r.isInUse[platform.Manifest] }) {
			continue
		}
		unusedCounts[group]++
		ageDays := max(r.uptime-record.Value.Creation.Uptime, 0) / day
		if unusedCounts[group] > policy.KeepLast && int64(ageDays) >= int64(policy.KeepDays) {
			expired = append(expired, record)
		}
	}
	return expired, nil
}

// findPolicy tries, for repository "a/b/c", the patterns "a/b/c", "a/b/*", "a/*" and "*". For site data, the patterns of
// its name precede "*".
func (r retentionInput) findPolicy(repository string) (protocol.RetentionPolicy, bool) {
	policy, found := r.policies[repository]
	for prefix := repository; !found && prefix != "."; {
		if prefix = path.Dir(prefix); prefix == "." && protocol.IsSiteData(repository) {
			if _, name, isValid := protocol.SplitSiteData(repository); isValid {
				return r.findPolicy(name)
			}
		}
		policy, found = r.policies[path.Join(prefix, "*")]
	}
	return policy, found
}

func (s *Service) readRetentionInput(ctx context.Context) (retentionInput, error) {
	input := retentionInput{policies: map[string]protocol.RetentionPolicy{}, isTagged: map[protocol.Reference]bool{}, isInUse: map[object.Digest]bool{}}
	policies, err := s.listPolicies(ctx, protocol.Empty{})
	if err != nil || len(policies) == 0 {
		return input, err
	}
	for _, policy := range policies {
		input.policies[policy.Pattern] = policy
	}
	if input.uptime, err = s.metadata.Clock.GetUptime(ctx); err != nil {
		return input, err
	}

	// Versions are read first: a tag that the later read misses has changed its version's revision.
	if input.versions, err = s.metadata.Versions.ListVersionsByCreation(ctx, ""); err != nil {
		return input, err
	}
	tags, err := s.metadata.Tags.ListTags(ctx, "")
	if err != nil {
		return input, err
	}
	for _, tag := range tags {
		for _, version := range tag.ListVersions() {
			input.isTagged[version] = true
		}
	}

	// Roots are read last: a site starts a download while a tag names its version.
	roots, err := s.ListProviderRoots(ctx)
	for _, digest := range roots.Images {
		input.isInUse[digest] = true
	}
	if roots.ImageOmission != nil {
		return input, protocol.Errorf(protocol.CodeConflict, "retention cannot tell which versions are in use: %w", roots.ImageOmission)
	}
	return input, err
}

// applyRetention starts again if a policy, or a version that it is about to delete, has changed.
func (c *collection) applyRetention(ctx context.Context) error {
	_, err := kv.RetryOnConflict(func() (protocol.Empty, error) {
		change, err := c.getPolicyChangeTable().Get(ctx, policyChangeKey)
		if err == nil {
			err = c.deleteExpiredVersions(ctx, c.getPolicyChangeTable().IfUnchanged(change))
		}
		return protocol.Empty{}, err
	})
	return err
}

func (c *collection) deleteExpiredVersions(ctx context.Context, hasSamePolicies kv.Condition) error {
	input, err := c.readRetentionInput(ctx)
	if err != nil {
		return err
	}
	expired, err := input.selectExpired()
	if err == nil && !c.request.IsDryRun {
		expired, err = DeleteUnchanged(ctx, c.metadata, c.metadata.Versions.Table(), expired, hasSamePolicies)
	}

	for _, record := range expired {
		c.report.DeletedVersions = append(c.report.DeletedVersions, record.Value.Reference())
		if c.request.IsDryRun {
			c.marker.isExcluded[record.Key] = true
		}
	}
	if len(expired) > 0 {
		c.saveCheckpoint(ctx)
	}
	return err
}
