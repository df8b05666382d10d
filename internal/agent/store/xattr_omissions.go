package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// omissionPrefix starts the name of a file "PREFIX.MANIFEST_HEX.RUNTIME", whose text describes an XattrOmission. It exists
// only while that runtime starts the manifest without an xattr.
const omissionPrefix = "omitted-xattr."

// XattrOmission describes the xattrs of an image that a filesystem has refused. The zero value means that it has refused none.
type XattrOmission struct {
	FirstPath, FirstName string
	MinCount             int
}

// AddXattr counts the xattr name of the file at path.
func (o *XattrOmission) AddXattr(path, name string) {
	if o.MinCount++; o.MinCount == 1 {
		o.FirstPath, o.FirstName = path, name
	}
}

// IsZero reports whether no xattr is omitted.
func (o XattrOmission) IsZero() bool { return o.MinCount == 0 }

func (o XattrOmission) formatText(runtime string) string {
	if o.IsZero() {
		return ""
	}
	text := fmt.Sprintf("the filesystem of %s omits the xattr %q of %q", runtime, o.FirstName, o.FirstPath)
	if o.MinCount > 1 {
		text += fmt.Sprintf(" and at least %d more", o.MinCount-1)
	}
	return text
}

// RecordXattrOmission stores the omission with which runtime starts the manifest root. A failure is only logged, because it must
// not prevent a start.
func (s *Store) RecordXattrOmission(root object.Digest, runtime string, omission XattrOmission) {
	path, text := s.getPath(omissionPrefix+root.Hex()+"."+runtime), omission.formatText(runtime)
	var err error
	switch recorded, _ := os.ReadFile(path); text { // An unreadable record is replaced.
	case string(recorded):
	case "":
		err = os.Remove(path)
	default:
		err = durable.WriteFile(path, []byte(text), sharedFileMode)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot record an omitted xattr for the robot's status", "manifest", root, "error", err)
	}
	s.removeObsoleteOmissions()
}

// removeObsoleteOmissions removes the records of collected manifests. The next call repeats a removal that has failed.
func (s *Store) removeObsoleteOmissions() {
	names, _ := s.listNames(".")
	for _, name := range names {
		suffix, isRecord := strings.CutPrefix(name, omissionPrefix)
		manifestHex, _, _ := strings.Cut(suffix, ".")
		root, err := object.ParseDigest("sha256:" + manifestHex)
		if !isRecord || err != nil {
			continue
		}
		if _, err := os.Lstat(s.GetObjectPath(root)); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(s.getPath(name))
		}
	}
}

// DescribeXattrOmissions returns the recorded omissions of the ready and the active image of pointer, or "".
func (s *Store) DescribeXattrOmissions(pointer Pointer) string {
	names, _ := s.listNames(".") // Reading the state reports an unreadable store.
	slices.Sort(names)
	var texts []string
	addRecords := func(root object.Digest, prefix string) {
		for _, name := range names {
			if !strings.HasPrefix(name, omissionPrefix+root.Hex()) {
				continue
			}
			if text, err := os.ReadFile(s.getPath(name)); err == nil {
				texts = append(texts, prefix+string(text))
			}
		}
	}

	addRecords(pointer.Current.Manifest, "")
	if pointer.Active.Manifest != pointer.Current.Manifest {
		addRecords(pointer.Active.Manifest, "in the active version, ")
	}
	return strings.Join(texts, "; ")
}
