package simulation

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/buildoverlay"
)

// mutations replace the only occurrence of original in a file of the registry.
var mutations = map[string]struct{ path, original, replacement string }{
	"commit compares the generation":               {"metadata/versions.go", "generation.Revision != commit.Generation.Revision", "generation.Revision < 0"},
	"condemning increments the generation":         {"packstore/catalog/catalog.go", "return c.incrementGeneration(ctx)", "return nil"},
	"generation is read before the catalog":        {"packstore/confirm.go", "	// Each iteration verifies", "generation, _ = s.metadata.Versions.GetGeneration(ctx)\n//"},
	"commit reads a current catalog":               {"packstore/inventory.go", "s.indexer.catchUp(ctx)", "s.indexer.passes.Read(ctx, struct{}{})"},
	"condemned pack counts as missing":             {"packstore/inventory.go", "record.Value.State == catalog.Live", "record.Value.State.IsReadable()"},
	"renewal reads a current catalog":              {"packstore/confirm.go", "s.catalog.Sync(ctx)", "ctx.Err()"},
	"second mark":                                  {"gc/remove.go", "c.marker.markNewRoots(ctx)", "ctx.Err()"},
	"duplicate must be in a live pack":             {"packstore/repack.go", "	if isConfirmed {", "if copies, _ := r.store.findLocations(digest); len(copies) > 1 {\nreturn nil, nil\n} else if isConfirmed {"},
	"unreadable page aborts the collection":        {"gc/mark.go", "m.required.walker.Walk(ctx, batch...); err != nil", "m.required.walker.Walk(ctx, batch...); err != nil && false"},
	"chunks are marked":                            {"gc/mark_tree.go", "t.marker.sink.addMark(chunk, t.flag)", "_ = chunk"},
	"state change compares the revision":           {"packstore/catalog/catalog.go", "transaction.If = append(transaction.If, c.table.IfUnchanged(record))", ""},
	"registration and repair compare the revision": {"packstore/catalog/catalog.go", "[]kv.Condition{c.table.IfUnchanged(previous)}", "nil"},
	"retention compares the version revision":      {"gc/retention_delete.go", "table.IfUnchanged(version.versionRecord)", ""},
	"write quorum":                                 {"packstore/layout.go", "writeQuorum       = 2", "writeQuorum = 1"},
	"replicas span zones":                          {"packstore/layout.go", "= node.GetFailureDomain()", "= node.Name"},
	// The mutant omits deleted versions, because keeping their garbage would fail a schedule before any violation.
	"second mark reads current versions": {
		"gc/versions.go", "	if err := s.versionMirror.Sync(ctx); err != nil {\n\t\treturn nil, err\n\t}\n\tfor _, record := range s.versionMirror.List() {",
		"stale := s.versionMirror.List()\nif err := s.versionMirror.Sync(ctx); err != nil {\nreturn nil, err\n}\n" +
			"for _, record := range stale {\nif !s.versionMirror.Get(record.Key).Exists() {\ncontinue\n}",
	},
}

func TestRemovingAnyGuardViolatesAnInvariant(t *testing.T) {
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("../..", mutation.path))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), mutation.original))
			overlayPath, err := buildoverlay.WriteFiles(t.TempDir(), map[string]string{path: strings.Replace(string(source), mutation.original, mutation.replacement, 1)})
			require.NoError(t, err)

			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", "TestSchedules", ".", "-schedules", "10000").CombinedOutput()
			require.Error(t, err, "no schedule failed")
			violation := regexp.MustCompile(violationPrefix + ".*").Find(output)
			require.NotNil(t, violation, "%s", output)
			t.Logf("%s", violation)
		})
	}
}
