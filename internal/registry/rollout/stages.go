package rollout

// The records of this file are reserved: no command writes them yet. Their zero values mean a manual rollout and no labels, so
// stored tags need no conversion for them.

// The limits that keep a tag's record with a StagePlan bounded.
const (
	MaxStageCount     = 16
	MaxSelectorLength = 1024
)

// Stage adds the robots that meet all of its nonzero limits to the selection.
type Stage struct {
	Percent       int    `cbor:"1,keyasint,omitempty"`
	Selector      string `cbor:"2,keyasint,omitempty"`
	RobotsPerSite int    `cbor:"3,keyasint,omitempty"`
}
