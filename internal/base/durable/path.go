package durable

import (
	"fmt"
	"regexp"
)

// remotePathPattern matches "s3://bucket", "user@host:path" and "remote:path".
var remotePathPattern = regexp.MustCompile(`^([^/]*:/|[^/]*@[^/]*:|[A-Za-z][A-Za-z0-9]*:)`)

// CheckLocalPath refuses the address of remote storage, which would silently become a local directory.
func CheckLocalPath(directory string) error {
	if remotePathPattern.MatchString(directory) {
		return fmt.Errorf("%q is not a local path: mount the remote storage, or write locally and copy the directory; for a local directory of this name, write %q",
			directory, "./"+directory)
	}
	return nil
}
