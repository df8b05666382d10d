package manifest

// modTimeContextCount counts one context for each Type, one for inserted entries and one for changed content.
const modTimeContextCount = int(TypeFIFO) + 2

// modTimeRule derives an entry's mtime from that of its reference. Its values are part of the wire format.
type modTimeRule int

const (
	ruleUnchanged modTimeRule = iota // the mtime of the reference
	ruleRepeated                     // the latest explicit mtime
	ruleShifted                      // the mtime of the reference, shifted as the latest explicit mtime was
	ruleExplicit                     // coded relative to the latest explicit mtime
)

// maxReplacementCount bounds the memory of a modTimeModel. It is part of the wire format.
const maxReplacementCount = 1 << 14

// modTimeModel predicts mtimes. A diff codes only the mispredictions.
type modTimeModel struct {
	// rule is the latest coded rule other than ruleExplicit.
	rule     modTimeRule
	explicit timestamp
	shift    timestamp
	// replacements maps a reference's mtime to the actual mtime of its latest misprediction.
	replacements map[timestamp]timestamp
}

func (m *modTimeModel) predictModTime(reference timestamp) timestamp {
	if replacement, found := m.replacements[reference]; found {
		return replacement
	}
	return m.applyRule(m.rule, reference)
}

func (m *modTimeModel) applyRule(rule modTimeRule, reference timestamp) timestamp {
	switch rule {
	case ruleRepeated:
		return m.explicit
	case ruleShifted:
		return reference.add(m.shift)
	default:
		return reference
	}
}

// selectRule returns the first rule that yields actual.
func (m *modTimeModel) selectRule(reference, actual timestamp) modTimeRule {
	for rule := range ruleExplicit {
		if m.applyRule(rule, reference) == actual {
			return rule
		}
	}
	return ruleExplicit
}

func (m *modTimeModel) recordMisprediction(rule modTimeRule, reference, actual timestamp) {
	if rule == ruleExplicit {
		m.explicit, m.shift = actual, actual.subtract(reference)
	} else {
		m.rule = rule
	}
	if m.replacements == nil || len(m.replacements) == maxReplacementCount {
		m.replacements = map[timestamp]timestamp{}
	}
	m.replacements[reference] = actual
}
