package protocol

// ChangeLabels returns the labels of a site or robot after the change, which may be empty. It changes no robot's version.
var ChangeLabels = NewRoute[LabelChange, LabelSet]("labels/change", ScopeAdmin).WithRequestIDHeader()

// Labels have the syntax of Kubernetes. Their readers must not modify them.
type Labels map[string]string

// LabelChange edits the labels of a robot of Site or, if Robot is empty, those of Site.
type LabelChange struct {
	Site        string   `cbor:"1,keyasint"`
	Robot       string   `cbor:"2,keyasint,omitempty"`
	Added       Labels   `cbor:"3,keyasint,omitempty"`
	RemovedKeys []string `cbor:"4,keyasint,omitempty"`
}

// LabelSet has the labels of a site or robot.
type LabelSet struct {
	Labels Labels `cbor:"1,keyasint,omitempty" json:"labels"`
	// SiteLabels is set for a robot, which has these too. Its own outrank them.
	SiteLabels Labels `cbor:"2,keyasint,omitempty" json:"site_labels,omitempty"`
}
