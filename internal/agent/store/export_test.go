package store

// The two phases of Collect, for tests that interleave other operations.
var (
	PlanCollection    = (*Store).planCollection
	ExecuteCollection = (*Store).executeCollection
)

// SetBootOfChange replaces the boot ID of the latest change of reference.
func (s *Store) SetBootOfChange(reference, bootID string) error {
	return s.updatePointer(reference, func(_ *state, p *Pointer) error {
		p.Replaced.BootID = bootID
		return nil
	})
}
