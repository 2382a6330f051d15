package pathlist

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A byteSet is what a pattern's brackets match.
type byteSet [256]bool

// classes gives each named class as the ends of its ranges.
var classes = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "  \t\n\r\r", "upper": "AZ", "xdigit": "09AFaf",
}

var (
	namedClass = regexp.MustCompile(`^\[:([^\]]*):\]`)
	errOpenSet = errors.New(`the pattern has "[" with no "]"; write \[ for the character`)
)

// parseSet reads what follows an opening bracket, and returns the text after the closing one.
func parseSet(text string) (set byteSet, rest string, err error) {
	negated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if negated {
		text = text[1:]
	}
	for rest = text; rest == text || !strings.HasPrefix(rest, "]"); { // a bracket that comes first is a member
		if class := namedClass.FindStringSubmatch(rest); class != nil {
			ends, known := classes[class[1]]
			if !known {
				return set, "", fmt.Errorf("the pattern has the unknown class %q", class[0])
			}
			for ; ends != ""; ends = ends[2:] {
				set.add(ends[0], ends[1])
			}
			rest = rest[len(class[0]):]
			continue
		}
		var low, high byte
		low, rest, err = takeByte(rest)
		high = low
		if err == nil && strings.HasPrefix(rest, "-") && !strings.HasPrefix(rest, "-]") {
			high, rest, err = takeByte(rest[1:])
		}
		if err != nil {
			return set, "", err
		}
		if high < low {
			return set, "", errors.New("the pattern has a range that runs backwards; ranges are of bytes")
		}
		set.add(low, high)
	}
	for b := range set {
		set[b] = set[b] != negated && b != '/'
	}
	return set, rest[1:], nil
}

// takeByte reads a byte that may be escaped.
func takeByte(text string) (b byte, rest string, _ error) {
	text = strings.TrimPrefix(text, `\`)
	if text == "" {
		return 0, "", errOpenSet
	}
	return text[0], text[1:], nil
}

func (s *byteSet) add(low, high byte) {
	for b := int(low); b <= int(high); b++ {
		s[b] = true
	}
}

func (s *byteSet) expression() string {
	var out strings.Builder
	out.WriteString(`[\x00`) // which no name has, so that the set is never empty
	for b, member := range s {
		if member {
			fmt.Fprintf(&out, `\x%02x`, b)
		}
	}
	return out.String() + "]"
}
