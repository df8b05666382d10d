package archivetest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

func formatVLQ(numbers ...int) (text string) {
	const digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	for _, number := range numbers {
		value := max(2*number, 1-2*number) * min(number*number, 1)
		for ; value >= 32; value >>= 5 {
			text += string(digits[32+value%32])
		}
		text += string(digits[value])
	}
	return text
}

// GenerateSourceMap returns a source map of segmentCount segments. With isEdited, every 200th has a new name, which renumbers later ones.
func GenerateSourceMap(segmentCount int, isEdited bool) []byte {
	random, indexes := rand.NewPCG(1, 0), map[string]int{}
	choose := func(count int) int { return int(random.Uint64() % uint64(count)) }
	var names, lines, segments []string
	previousIndex := 0
	for segment := range segmentCount {
		name := fmt.Sprintf(`"name\"%d"`, choose(1+segment/4))
		if isEdited && segment%200 == 50 {
			name = fmt.Sprintf(`"added%d"`, segment)
		}
		fields := []int{choose(2<<choose(9)) - 1, 0, choose(2), choose(9) - 4}[:[]int{1, 4, 4, 4}[choose(4)]]
		if len(fields) > 1 && choose(4) > 0 {
			if _, isKnown := indexes[name]; !isKnown {
				indexes[name], names = len(names), append(names, name)
			}
			fields, previousIndex = append(fields, indexes[name]-previousIndex), indexes[name]
		}
		for segments = append(segments, formatVLQ(fields...)); choose(50) == 0; {
			lines, segments = append(lines, strings.Join(segments, ",")), nil
		}
	}
	return fmt.Appendf(nil, `{"version":3,"sources":["a.js"],"mappings":"%s", "names": [%s]}`, strings.Join(lines, ";"), strings.Join(names, ", "))
}
