package rollout

// The records of this file are reserved: no command writes them yet. Their zero values mean a manual rollout and no labels, so
// stored tags need no conversion for them.

// The tables of Labels. The keys are a site's name, and the hexadecimal SHA-256 of a robot's public key.
const (
	SiteLabelTable  = "site-labels"
	RobotLabelTable = "robot-labels"
)

// Labels is the record of a site or robot that has any. A robot also has those of its site, and its own outrank them. Only an
// admin writes labels. No State reads them: a step evaluates its selector once, and stores the result in Change.Selected.
type Labels struct {
	// Values has at most MaxLabelCount entries, in the syntax of Kubernetes.
	Values map[string]string `cbor:"1,keyasint"`
}

// The limits that keep Labels, and a tag's record with a StagePlan, bounded.
const (
	MaxLabelCount     = 64
	MaxStageCount     = 16
	MaxSelectorLength = 1024
)

// Stage adds the robots that meet all of its nonzero limits to the selection.
type Stage struct {
	Percent       int    `cbor:"1,keyasint,omitempty"`
	Selector      string `cbor:"2,keyasint,omitempty"`
	RobotsPerSite int    `cbor:"3,keyasint,omitempty"`
}
