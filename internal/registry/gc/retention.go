package gc

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const secondsPerDay = 24 * 60 * 60

type versionRecord = metadata.Record[metadata.Version]

// SetPolicy implements protocol.SetRetentionPolicy.
func (s *Service) SetPolicy(ctx context.Context, policy protocol.RetentionPolicy) (protocol.Empty, error) {
	if err := protocol.ValidateRepository(strings.TrimSuffix(policy.Pattern, "/*")); err != nil && policy.Pattern != "*" {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeInvalid, "invalid pattern: expected REPOSITORY, PREFIX/* or *: %w", err)
	}
	_, err := s.metadata.Commit(ctx, metadata.Transaction{Then: []metadata.Operation{s.policies.Put(policy.Pattern, policy)}})
	return protocol.Empty{}, err
}

func (s *Service) deletePolicy(ctx context.Context, pattern string) (protocol.Empty, error) {
	record, err := s.policies.Get(ctx, pattern)
	if err != nil {
		return protocol.Empty{}, err
	}
	if !record.Exists() {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeNotFound, "no retention policy has the pattern %q", pattern)
	}
	_, err = s.metadata.Commit(ctx, metadata.Transaction{Then: []metadata.Operation{s.policies.Delete(pattern)}})
	return protocol.Empty{}, err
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
	policies    map[string]protocol.RetentionPolicy
	versions    []versionRecord
	isTagged    map[protocol.Reference]bool
	isProtected map[object.Digest]bool
	unixTime    int64
}

// selectExpired returns the versions that their repository's policy does not keep, newest first.
func (r retentionInput) selectExpired() (expired []versionRecord) {
	slices.SortFunc(r.versions, func(left, right versionRecord) int {
		return cmp.Or(cmp.Compare(right.Value.UnixTime, left.Value.UnixTime), cmp.Compare(right.Revision, left.Revision))
	})
	untaggedCounts := map[string]uint32{}
	for _, record := range r.versions {
		reference := record.Value.Reference()
		policy, found := r.findPolicy(reference.Repository)
		if !found || r.isTagged[reference] || r.isProtected[reference.Digest] {
			continue
		}
		untaggedCounts[reference.Repository]++
		isRecent := max(r.unixTime-record.Value.UnixTime, 0) < int64(policy.KeepDays)*secondsPerDay
		if untaggedCounts[reference.Repository] > policy.KeepLast && !isRecent {
			expired = append(expired, record)
		}
	}
	return expired
}

// findPolicy tries, for repository "a/b/c", the patterns "a/b/c", "a/b/*", "a/*" and "*".
func (r retentionInput) findPolicy(repository string) (protocol.RetentionPolicy, bool) {
	policy, found := r.policies[repository]
	for prefix := repository; !found && prefix != "."; {
		prefix = path.Dir(prefix)
		policy, found = r.policies[path.Join(prefix, "*")]
	}
	return policy, found
}

func (s *Service) readRetentionInput(ctx context.Context) (retentionInput, error) {
	input := retentionInput{
		policies: map[string]protocol.RetentionPolicy{}, isTagged: map[protocol.Reference]bool{},
		isProtected: map[object.Digest]bool{}, unixTime: time.Now().Unix(),
	}
	policies, err := s.listPolicies(ctx, protocol.Empty{})
	if err != nil || len(policies) == 0 {
		return input, err
	}
	for _, policy := range policies {
		input.policies[policy.Pattern] = policy
	}
	// Versions are read first: a tag or protection that the later reads miss has changed the version's revision.
	if input.versions, _, err = s.metadata.Versions().List(ctx, ""); err != nil {
		return input, err
	}
	for _, listProtected := range s.protectors {
		digests, err := listProtected(ctx)
		if err != nil {
			return input, err
		}
		for _, digest := range digests {
			input.isProtected[digest] = true
		}
	}
	tags, err := s.metadata.ListTags(ctx, "")
	for _, tag := range tags {
		for _, version := range tag.ListVersions() {
			input.isTagged[version] = true
		}
	}
	return input, err
}

func (c *collection) applyRetention(ctx context.Context) error {
	input, err := c.readRetentionInput(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(input.selectExpired(), metadata.MaxTransactionSize) {
		if err := c.deleteVersions(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// deleteVersions deletes those of records that are unchanged.
func (c *collection) deleteVersions(ctx context.Context, records []versionRecord) error {
	switch err := c.commitDeletions(ctx, records); {
	case errors.Is(err, metadata.ErrConflict) && len(records) == 1:
		return nil
	case errors.Is(err, metadata.ErrConflict):
		middle := len(records) / 2
		return errors.Join(c.deleteVersions(ctx, records[:middle]), c.deleteVersions(ctx, records[middle:]))
	case err != nil:
		return err
	}
	for _, record := range records {
		c.report.DeletedVersions = append(c.report.DeletedVersions, record.Value.Reference())
	}
	return nil
}

func (c *collection) commitDeletions(ctx context.Context, records []versionRecord) error {
	if c.request.IsDryRun {
		for _, record := range records {
			c.marker.isExcluded[record.Key] = true
		}
		return nil
	}
	var transaction metadata.Transaction
	for _, record := range records {
		transaction.If = append(transaction.If, c.metadata.Versions().IfUnchanged(record))
		transaction.Then = append(transaction.Then, c.metadata.Versions().Delete(record.Key))
	}
	_, err := c.metadata.Commit(ctx, transaction)
	return err
}
