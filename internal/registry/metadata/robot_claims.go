package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// maxFormerClaimCount limits Robot.FormerClaims. A key whose superseding claim is dropped appears in listings again.
const maxFormerClaimCount = 8

// robotClaim is the name and the store that a key has had together. Its fields are those of Robot.
type robotClaim struct {
	Site            string        `cbor:"1,keyasint"`
	Name            string        `cbor:"2,keyasint"`
	NameGeneration  uint32        `cbor:"3,keyasint,omitempty"`
	StoreLocation   object.Digest `cbor:"4,keyasint,omitzero"`
	StoreGeneration uint32        `cbor:"5,keyasint,omitempty"`
}

func (r Robot) getClaim() robotClaim {
	return robotClaim{Site: r.Site, Name: r.Name, NameGeneration: r.NameGeneration, StoreLocation: r.StoreLocation, StoreGeneration: r.StoreGeneration}
}

// listClaims returns the former claims and the current one.
func (r Robot) listClaims() []robotClaim { return append(slices.Clip(r.FormerClaims), r.getClaim()) }

// findStoreGeneration returns the highest generation with which r has had the store of other. Equal locations on
// machines with different hardware IDs are different stores.
func (r Robot) findStoreGeneration(other Robot) (generation uint32, found bool) {
	if other.StoreLocation.IsZero() || r.Machine.HardwareIDs.Contradicts(other.Machine.HardwareIDs) {
		return 0, false
	}
	for _, claim := range r.listClaims() {
		if claim.StoreLocation == other.StoreLocation {
			generation, found = max(generation, claim.StoreGeneration), true
		}
	}
	return generation, found
}

// findNameGeneration returns the highest generation with which r has had the site and name of other.
func (r Robot) findNameGeneration(other Robot) (generation uint32, found bool) {
	for _, claim := range r.listClaims() {
		if claim.Site == other.Site && claim.Name == other.Name {
			generation, found = max(generation, claim.NameGeneration), true
		}
	}
	return generation, found
}

// hasStoreOf reports whether r and other currently claim the same store.
func (r Robot) hasStoreOf(other Robot) bool {
	_, found := r.findStoreGeneration(other)
	return found && r.StoreLocation == other.StoreLocation
}

// assignGenerations sets the generations and the former claims of robot, which follows previous, the record of the same key
// or zero. The result holds its name, and is not superseded. If replacesStore, it supersedes all other keys of its store.
func (x *identityIndex) assignGenerations(robot *Robot, previous Robot, replacesStore bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	robot.NameGeneration, _ = previous.findNameGeneration(*robot)
	robot.StoreGeneration, _ = previous.findStoreGeneration(*robot)
	for _, other := range x.robots.listClaimants(robot.getClaim(), robot.PublicKey) {
		if generation, found := other.findNameGeneration(*robot); found {
			robot.NameGeneration = max(robot.NameGeneration, generation+1)
		}
		if generation, found := other.findStoreGeneration(*robot); found && replacesStore {
			robot.StoreGeneration = max(robot.StoreGeneration, generation+1)
		} else if found {
			robot.StoreGeneration = max(robot.StoreGeneration, generation)
		}
	}

	// A key that later claims a name or store which no other key has had needs no generation to follow, and the current claim
	// has the highest generations of its own name and store.
	claims := slices.DeleteFunc(previous.listClaims(), func(claim robotClaim) bool {
		if claim.Site == robot.Site && claim.Name == robot.Name {
			claim.Site, claim.Name = "", ""
		}
		if claim.StoreLocation == robot.StoreLocation {
			claim.StoreLocation = object.Digest{}
		}
		return len(x.robots.listClaimants(claim, robot.PublicKey)) == 0
	})
	robot.FormerClaims = claims[max(0, len(claims)-maxFormerClaimCount):]
}

// SharedNameFact is the result of ListSharedFacts for a common name.
const SharedNameFact = "name"

// ListSharedFacts names what r and other have in common and one machine's disks may have, for an operator to judge.
func (r Robot) ListSharedFacts(other Robot) (facts []string) {
	if r.Machine.HardwareIDs.SharesID(other.Machine.HardwareIDs) {
		facts = append(facts, "hardware ID")
	}
	if r.Machine.SharesAdapter(other.Machine) {
		facts = append(facts, "MAC address")
	}
	if r.hasStoreOf(other) {
		facts = append(facts, "store location")
	}
	hasName := func(claim robotClaim) bool { return claim.Name == other.Name }
	if slices.ContainsFunc(r.listClaims(), hasName) || slices.Contains(r.FormerNames, other.Name) {
		facts = append(facts, SharedNameFact)
	}
	if r.Address != "" && r.Site == other.Site && r.Address == other.Address {
		facts = append(facts, "LAN address")
	}
	return facts
}
