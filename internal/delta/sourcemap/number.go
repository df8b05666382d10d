package sourcemap

// A number is a base64 VLQ: digits of 5 bits, lowest first, of which the lowest bit is the sign.
const (
	digits        = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	digitBits     = 5
	continuation  = 1 << digitBits
	maxDigitCount = 7
)

// digitValues holds each digit's value plus 1.
var digitValues = func() (values [256]uint8) {
	for value, digit := range []byte(digits) {
		values[digit] = uint8(value + 1)
	}
	return values
}()

// cutNumber returns the number at the start of text, and what follows it.
func cutNumber(text []byte) (number int, remaining []byte, isValid bool) {
	for index := 0; index < min(len(text), maxDigitCount) && digitValues[text[index]] != 0; index++ {
		value := int(digitValues[text[index]] - 1)
		if number |= value % continuation << (digitBits * index); value < continuation {
			return number >> 1 * (1 - 2*(number&1)), text[index+1:], true
		}
	}
	return 0, nil, false
}

func appendNumber(text []byte, number int) []byte {
	value := 2 * number
	if number < 0 {
		value = 1 - value
	}
	for ; value >= continuation; value >>= digitBits {
		text = append(text, digits[continuation|value%continuation])
	}
	return append(text, digits[value])
}
