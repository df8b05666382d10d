package rollout

import "time"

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

// StagePlan makes the registry advance a rollout. It is part of the tag's record from the rollout's start to its end. Each step
// is an ordinary Change, conditional on the tag's sequence, so no stage begins twice.
type StagePlan struct {
	Stages []Stage `cbor:"1,keyasint"`
	// StageIndex is that of the latest stage whose selection is stored.
	StageIndex int `cbor:"2,keyasint,omitempty"`
	// SoakDuration is how long MinActivePercent of the selected robots must be active and healthy before the next stage.
	SoakDuration     time.Duration `cbor:"3,keyasint,omitempty"`
	MinActivePercent int           `cbor:"4,keyasint,omitempty"`
	// SoakStartUptime is the cluster's uptime at the start of the stage's soak, or zero before that and after a pause.
	SoakStartUptime time.Duration `cbor:"5,keyasint,omitempty"`
	FailurePolicy   FailurePolicy `cbor:"6,keyasint,omitempty"`
	// TokenID names the token that started the rollout. Each step has its rights.
	TokenID string `cbor:"7,keyasint,omitempty"`
}

// Stage adds the robots that meet all of its nonzero limits to the selection.
type Stage struct {
	Percent       int    `cbor:"1,keyasint,omitempty"`
	Selector      string `cbor:"2,keyasint,omitempty"`
	RobotsPerSite int    `cbor:"3,keyasint,omitempty"`
}

// FailurePolicy is what the registry does once a candidate has failed on more robots than its rollout allows.
type FailurePolicy uint8

// The values of FailurePolicy.
const (
	PauseOnFailure FailurePolicy = iota
	RollBackOnFailure
)
