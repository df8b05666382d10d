package metadata

import "context"

// AppendConversion adds a conversion after those of listConversions.
func (s *FormatStore) AppendConversion(name string, convert func(context.Context) error) {
	s.conversions = append(s.conversions, conversion{name: name, formatVersion: FormatVersion, convert: convert})
}
