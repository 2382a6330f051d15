// Package units reads and prints sizes, rates and times as people write them.
// Each type serves as a command-line flag and as a value in a config file.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Bytes is a size, such as 20GB or 512MiB.
type Bytes uint64

// Rate is bytes a second, written as 10Mbit or 2MB/s.
type Rate uint64

// Duration is a length of time, such as 90s, 48h or 2d.
type Duration time.Duration

// Commas are refused: 1,5GB is 1.5 GB in some countries and 15 GB to a parser.
var (
	sizeForm = regexp.MustCompile(`^[0-9.]+ *([kKmMgGtTpP]i?)?B?$`)
	rateForm = regexp.MustCompile(`^([0-9.]+ *(?:[kKmMgGtT]i?)?)(bit|bit/s|bps|B/s)$`)
)

// Set parses a size.
func (b *Bytes) Set(text string) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || !sizeForm.MatchString(strings.TrimSpace(text)) {
		return fmt.Errorf("%q is not a size: write it like 20GB or 1.5GiB", text)
	}
	*b = Bytes(n)
	return nil
}

// Set parses a rate. The unit must say whether it counts bits or bytes.
func (r *Rate) Set(text string) error {
	text = strings.TrimSpace(text)
	if text == "0" {
		*r = 0
		return nil
	}
	if parts := rateForm.FindStringSubmatch(text); parts != nil {
		if n, err := humanize.ParseBytes(parts[1]); err == nil {
			if parts[2] != "B/s" {
				n = n/8 + min(n%8, 1)
			}
			*r = Rate(n)
			return nil
		}
	}
	return fmt.Errorf("%q is not a rate: write it like 10Mbit or 1.5MB/s", text)
}

// Set parses a length of time.
func (d *Duration) Set(text string) error {
	text = strings.TrimSpace(text)
	length, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		const day = float64(24 * time.Hour)
		if days, daysErr := strconv.ParseFloat(number, 64); daysErr == nil && math.Abs(days) < math.MaxInt64/day {
			length = time.Duration(days * day)
			err = nil
		}
	}
	if err != nil || length < 0 {
		return fmt.Errorf("%q is not a length of time: write it like 30s, 48h or 2d", text)
	}
	*d = Duration(length)
	return nil
}

func (b Bytes) String() string { return humanize.Bytes(uint64(b)) }

func (r Rate) String() string { return humanize.SIWithDigits(float64(r)*8, 1, "bit/s") }

func (d Duration) String() string {
	text := time.Duration(d).String()
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}

// Type names the flag's argument in help.
func (Bytes) Type() string { return "size" }

// Type names the flag's argument in help.
func (Rate) Type() string { return "rate" }

// Type names the flag's argument in help.
func (Duration) Type() string { return "time" }

// UnmarshalText reads what Set does.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// UnmarshalText reads what Set does.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// UnmarshalText reads what Set does.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// MarshalText writes the size exactly, where String rounds.
func (b Bytes) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%dB", uint64(b)), nil }

// MarshalText writes the rate exactly, where String rounds.
func (r Rate) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%dB/s", uint64(r)), nil }

// MarshalText writes what String does.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }
