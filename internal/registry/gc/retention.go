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
	// dependencies is Roots.Dependencies.
	dependencies []VersionDependencies
	uptime       time.Duration
	// revision is that of all records. Every deletion must commit with conditions.
	revision   int64
	conditions []kv.Condition
}

// expiredVersion is a version that its policy does not keep.
type expiredVersion struct {
	versionRecord
	// newerVersions are those that fill RetentionPolicy.KeepLast.
	newerVersions []versionRecord
}

// retentionGroup is a set of versions that share one RetentionPolicy.KeepLast. Artifacts, such as build caches,
// have their own, so that they displace no image.
type retentionGroup struct {
	repository string
	isArtifact bool
	// includesComponents selects the group of components, which any newer version displaces. They displace no other.
	includesComponents bool
}

// selectExpired returns the versions that their repository's policy does not keep, newest first.
func (r retentionInput) selectExpired() (expired []expiredVersion, err error) {
	slices.SortFunc(r.versions, func(left, right versionRecord) int {
		return cmp.Or(right.Value.CompareCreation(left.Value), cmp.Compare(right.Revision, left.Revision))
	})

	keptVersions := map[retentionGroup][]versionRecord{}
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
		group := retentionGroup{repository: reference.Repository, isArtifact: version.Platforms[0].Platform == manifest.ArtifactPlatform && len(version.Platforms) == 1}
		if !group.isArtifact && slices.ContainsFunc(version.Platforms, func(platform manifest.PlatformManifest) bool { return r.isInUse[platform.Manifest] }) {
			continue
		}
		groups := []retentionGroup{group, {repository: group.repository, isArtifact: group.isArtifact, includesComponents: true}}
		if slices.ContainsFunc(r.dependencies, func(dependencies VersionDependencies) bool { return dependencies.IsComponent(reference.Digest) }) {
			groups = groups[1:]
		}
		newerVersions, ageDays := keptVersions[groups[0]], max(r.uptime-record.Value.Creation.Uptime, 0)/day
		if int64(len(newerVersions)) == int64(policy.KeepLast) && int64(ageDays) >= int64(policy.KeepDays) {
			expired = append(expired, expiredVersion{record, newerVersions})
		}
		for _, group := range groups {
			if int64(len(keptVersions[group])) < int64(policy.KeepLast) {
				keptVersions[group] = append(keptVersions[group], record)
			}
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

// readRetentionInput reads all records at one revision, except those of an ImageLister, which are at least as recent.
func (s *Service) readRetentionInput(ctx context.Context) (retentionInput, error) {
	input := retentionInput{policies: map[string]protocol.RetentionPolicy{}, isInUse: map[object.Digest]bool{}}
	policyChange, err := s.getPolicyChangeTable().Get(ctx, policyChangeKey)
	if err != nil {
		return input, err
	}
	input.conditions = []kv.Condition{s.getPolicyChangeTable().IfUnchanged(policyChange)}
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

	if input.isTagged, input.revision, err = s.metadata.Tags.ListTaggedVersions(ctx); err != nil {
		return input, err
	}
	ctx = kv.AtRevision(ctx, input.revision)
	if input.versions, err = s.metadata.Versions.ListVersionsByCreation(ctx, ""); err != nil {
		return input, err
	}
	roots, err := s.ListProviderRoots(ctx)
	input.dependencies = roots.Dependencies
	for _, digest := range roots.Images {
		input.isInUse[digest] = true
	}
	if roots.ImageOmission != nil {
		return input, protocol.Errorf(protocol.CodeConflict, "retention cannot tell which versions are in use: %w", roots.ImageOmission)
	}
	return input, err
}
