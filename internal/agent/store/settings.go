package store

// A running agent configures the state once. Its Store applies those settings again at each read and write, so that they outlast
// a rebuilt state, a write by an earlier release, and a write that the disk has refused.

// setting changes a state, and is idempotent.
type setting func(*state) (isModified bool)

// storeSetting durably applies apply, and replaces the setting with name even if that fails.
func (s *Store) storeSetting(name string, apply setting) error {
	s.settings.Delete(name)
	defer s.settings.Store(name, apply)
	return s.updateState(apply)
}

func (s *Store) applySettings(current *state) {
	for _, stored := range s.settings.Range {
		apply, _ := stored.(setting)
		apply(current)
	}
}
