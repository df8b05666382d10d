package raftlog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
)

// pairKey is the key in the database's meta bucket, so that every copy of the database has the pair.
const pairKey = "wispPair"

// Pair names the two nodes that a generation was started for. The zero Pair stands for all nodes.
type Pair struct {
	Generation uint64   `json:"generation"`
	Names      []string `json:"names"`
	// IsInherited means that the pair was already valid in the previous generation.
	IsInherited bool `json:"is_inherited"`
}

// readPair returns the pair of generation, unless it has ended: the generation has admitted another node, or has
// removed a member, who may have been another node.
func readPair(state checksum.RaftState, generation uint64) (pair Pair, err error) {
	if encoded := state.Settings[pairKey]; encoded != nil {
		err = durable.DecodeJSON(encoded, &pair)
	}
	if pair.Generation != generation || state.RemovedMemberCount > 0 {
		return Pair{}, err
	}
	return pair, err
}

const pairRecordFileName = "pair.json"

// PairRecord is a member's file about a pair that was formed within its generation. Like a Pair, it ends with the next
// admission or removal in the member's log.
type PairRecord struct {
	Generation uint64   `json:"generation" cbor:"1,keyasint"`
	Names      []string `json:"names" cbor:"2,keyasint"`
	// RemovedCount is the number of members that the generation has removed.
	RemovedCount int `json:"removed_count" cbor:"3,keyasint"`
	// IsValid is set only once both nodes have a record, so that a generation of all nodes waits for both.
	IsValid bool `json:"is_valid" cbor:"4,keyasint,omitempty"`
}

// GetState is Pair.GetState for a log that has removed RemovedCount members.
func (r PairRecord) GetState(memberNames []string, voterCount int) PairState {
	state := Pair{Names: r.Names}.GetState(memberNames, voterCount)
	state.IsValid = state.IsValid && r.IsValid
	return state
}

// WritePairRecord durably replaces the record of the member in etcd's data directory path.
func WritePairRecord(path string, record PairRecord) error {
	return durable.WriteJSON(filepath.Join(path, pairRecordFileName), record, 0o600)
}

// readPairRecord returns the zero value if the member in path has no record.
func readPairRecord(path string) (record PairRecord, err error) {
	if err := durable.ReadJSON(filepath.Join(path, pairRecordFileName), &record); !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	return PairRecord{}, nil
}

// pairRule is a Pair or a PairRecord.
type pairRule interface {
	GetState(memberNames []string, voterCount int) PairState
}

// readPairRule returns the Pair of the member in path, or if that has ended, its current record.
func readPairRule(path string, state checksum.RaftState, generation uint64) (pairRule, error) {
	pair, pairErr := readPair(state, generation)
	record, recordErr := readPairRecord(path)
	if len(pair.Names) == 0 && record.Generation == generation && record.RemovedCount == state.RemovedMemberCount {
		return record, errors.Join(pairErr, recordErr)
	}
	return pair, errors.Join(pairErr, recordErr)
}

// PairState is what a log says about its generation's pair.
type PairState struct {
	// Names is empty if there is no pair, or if it has ended.
	Names []string `cbor:"1,keyasint,omitempty"`
	// IsValid allows the two nodes to recover without the third.
	IsValid bool `cbor:"2,keyasint,omitempty"`
}

// GetState returns the state of p in a log with the given members, of which voterCount vote.
func (p Pair) GetState(memberNames []string, voterCount int) PairState {
	if slices.ContainsFunc(memberNames, func(name string) bool { return !slices.Contains(p.Names, name) }) {
		return PairState{}
	}
	return PairState{Names: p.Names, IsValid: len(p.Names) > 0 && (p.IsInherited || voterCount == len(p.Names))}
}

func (d Directory) getPairEndPath() string {
	number, _ := d.findCurrentNumber() // The path then does not exist.
	return filepath.Join(d.getMemberPath(number), "pair-ended")
}

// EndPair makes IsPairEnded true until the current member is replaced. Its marker is empty, so that it fits on a full disk.
func (d Directory) EndPair() error { return durable.WriteFile(d.getPairEndPath(), nil, 0o600) }

// IsPairEnded reports whether the current member must not take part in the recovery of a pair.
func (d Directory) IsPairEnded() bool {
	_, err := os.Stat(d.getPairEndPath())
	return err == nil
}
