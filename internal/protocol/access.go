package protocol

import (
	"slices"
	"strings"
)

// maxRepositoryPatternCount keeps a robot's certificate, which lists the patterns, small.
const maxRepositoryPatternCount = 16

// RepositoryPatterns limits a token. Each element is a repository, or a prefix followed by "*", which also matches
// slashes. The empty list allows every repository. No other matches site data, unless it starts with SiteDataPrefix.
type RepositoryPatterns []string

// Allows reports whether a pattern matches repository.
func (p RepositoryPatterns) Allows(repository string) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(pattern string) bool {
		if IsSiteData(repository) {
			return matchesSiteData(pattern, repository)
		}
		return matchesPattern(pattern, repository)
	})
}

func matchesPattern(pattern, repository string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return pattern == repository || (isPrefix && strings.HasPrefix(repository, prefix))
}

// Includes reports whether p allows every repository that other allows.
func (p RepositoryPatterns) Includes(other RepositoryPatterns) bool {
	if len(p) == 0 {
		return true
	}
	// Only a prefix matches the final "*" of a pattern.
	return len(other) > 0 && !slices.ContainsFunc(other, func(pattern string) bool { return !p.Allows(pattern) })
}

// List returns the patterns as an operator states them.
func (p RepositoryPatterns) List() []string {
	if len(p) == 0 {
		return []string{"*"}
	}
	return p
}

func (p RepositoryPatterns) String() string { return strings.Join(p.List(), ", ") }

// UnitePatterns returns sorted, distinct patterns that allow what any of lists allows. They are empty if that is every repository.
func UnitePatterns(lists ...RepositoryPatterns) (united RepositoryPatterns) {
	for _, list := range lists {
		if slices.Contains(list.List(), "*") {
			return nil
		}
		united = append(united, list...)
	}
	slices.Sort(united)
	return slices.Compact(united)
}

// Validate checks that each pattern can match a repository.
func (p RepositoryPatterns) Validate() error {
	if len(p) > maxRepositoryPatternCount {
		return Errorf(CodeInvalid, "%d repository patterns exceed the limit of %d", len(p), maxRepositoryPatternCount)
	}
	for _, pattern := range p {
		example := pattern
		if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
			example = prefix + "a"
		}
		if ValidateRepository(example) != nil {
			return Errorf(CodeInvalid, "invalid repository pattern %.300q: expected a repository, or the start of one followed by '*', such as acme/*", pattern)
		}
	}
	return nil
}

// RepositoryRequest is a request that names repositories. The registry refuses it unless the caller's token allows all.
type RepositoryRequest interface{ ListRepositories() []string }

// ListRepositories implements RepositoryRequest.
func (r Reference) ListRepositories() []string { return []string{r.Repository} }

// ListRepositories implements RepositoryRequest.
func (r SetTagRequest) ListRepositories() []string {
	return []string{r.Source.Repository, r.Target.Repository}
}

// ListRepositories implements RepositoryRequest.
func (q WithdrawalQuery) ListRepositories() []string { return []string{q.Tag.Repository} }

// ListRepositories implements RepositoryRequest.
func (r DeleteRequest) ListRepositories() []string { return []string{r.Reference.Repository} }

// ListRepositories implements RepositoryRequest.
func (r CommitRequest) ListRepositories() []string { return []string{r.Target.Repository} }

// ListRepositories implements RepositoryRequest.
func (r PrepareRequest) ListRepositories() []string { return []string{r.Target.Repository} }

// ListRepositories implements RepositoryRequest.
func (r PlanRequest) ListRepositories() []string { return []string{r.Repository} }

// ListRepositories implements RepositoryRequest.
func (r DiffRequest) ListRepositories() []string { return []string{r.Old.Repository, r.New.Repository} }

// ListRepositories implements RepositoryRequest. A listing of all repositories omits those that the token does not allow.
func (r ListRequest) ListRepositories() []string { return omitEmpty(r.Repository) }

// ListRepositories implements RepositoryRequest.
func (r RolloutChange) ListRepositories() []string {
	return append(omitEmpty(r.Source.Repository), r.Tag.Repository)
}

func omitEmpty(repository string) []string {
	if repository == "" {
		return nil
	}
	return []string{repository}
}
