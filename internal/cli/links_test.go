package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	testNamePattern    = regexp.MustCompile("`(Test\\w+)`")
	testFuncPattern    = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// findInMarkdown returns the first group of each match of pattern in the file at path, outside fenced code blocks.
func findInMarkdown(t *testing.T, path string, pattern *regexp.Regexp) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	var groups []string
	for _, match := range pattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(content, nil), -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

// listAnchors returns the anchors that GitHub derives from the headings of the file at path.
func listAnchors(t *testing.T, path string) []string {
	var anchors []string
	for _, heading := range findInMarkdown(t, path, headingPattern) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func checkRelativeLinks(t *testing.T, page string) {
	for _, link := range findInMarkdown(t, page, linkPattern) {
		if strings.Contains(link, "://") {
			continue
		}

		relativePath, anchor, hasAnchor := strings.Cut(link, "#")
		target := page
		if relativePath != "" {
			target = filepath.Join(filepath.Dir(page), relativePath)
		}
		if _, err := os.Stat(target); assert.NoError(t, err, "%s links to %s", page, link) && hasAnchor {
			assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link)
		}
	}
}

func TestDocumentationLinksResolve(t *testing.T) {
	checkRelativeLinks(t, filepath.Join(repositoryRoot, "README.md"))
	require.NoError(t, filepath.WalkDir(filepath.Join(repositoryRoot, "docs"), func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".md" {
			checkRelativeLinks(t, path)
		}
		return err
	}))
}

func TestPromisesNameExistingTests(t *testing.T) {
	t.Parallel()
	isDeclared := map[string]bool{}
	require.NoError(t, filepath.WalkDir(filepath.Join(repositoryRoot, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range testFuncPattern.FindAllSubmatch(source, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	}))

	for _, page := range []string{"docs/guarantees.md", "docs/reference/promises.md"} {
		for _, name := range findInMarkdown(t, filepath.Join(repositoryRoot, page), testNamePattern) {
			assert.True(t, isDeclared[name], "%s names %s, which no test file declares", page, name)
		}
	}
}
