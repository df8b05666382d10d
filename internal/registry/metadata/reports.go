package metadata

import "errors"

// ErrUnsavedReport means that the versions which a robot holds are unknown.
var ErrUnsavedReport = errors.New("the status of a robot exceeds a report or its site's record")
