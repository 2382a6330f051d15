// Package sample summarizes measured times and writes them to files.
package sample

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// Seconds is a measured time. It is infinite for what never happened, which is
// null in JSON and +Inf in CSV.
type Seconds float64

// Never is the time of something that didn't happen.
var Never = Seconds(math.Inf(1))

// Of converts a duration, to a tenth of a millisecond.
func Of(d time.Duration) Seconds { return Seconds(math.Round(d.Seconds()*1e4) / 1e4) }

func (s Seconds) String() string {
	if s == Never {
		return "never"
	}
	return fmt.Sprintf("%.3f s", float64(s))
}

// MarshalJSON writes a number, or null for Never.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == Never {
		return []byte("null"), nil
	}
	return json.Marshal(float64(s))
}

// UnmarshalJSON reads what MarshalJSON writes.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	*s = Never // which null leaves in place
	return json.Unmarshal(text, (*float64)(s))
}

// Spread summarizes a set of times by nearest rank.
type Spread struct {
	Count int     `json:"count"`
	Never int     `json:"never"`
	P50   Seconds `json:"p50"`
	P90   Seconds `json:"p90"`
	P99   Seconds `json:"p99"`
	Max   Seconds `json:"max"`
}

// Summarize sorts the times and returns their spread.
func Summarize(times []Seconds) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	slices.Sort(times)
	finite, _ := slices.BinarySearch(times, Never)
	at := func(percent int) Seconds { return times[(len(times)*percent+99)/100-1] }
	return Spread{Count: len(times), Never: len(times) - finite, P50: at(50), P90: at(90), P99: at(99), Max: at(100)}
}

func (s Spread) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v", s.P50, s.P99, s.Max) }

// Cells formats a row of CSV.
func Cells(values []any) (cells []string) {
	for _, value := range values {
		if s, ok := value.(Seconds); ok {
			value = float64(s)
		}
		cells = append(cells, fmt.Sprint(value))
	}
	return cells
}

// WriteCSV writes a header and a row for each item.
func WriteCSV[T any](path, header string, items []T, row func(T) []any) error {
	text := bytes.NewBufferString(header + "\n")
	w := csv.NewWriter(text)
	for _, item := range items {
		if err := w.Write(Cells(row(item))); err != nil {
			return err
		}
	}
	w.Flush()
	return errors.Join(w.Error(), os.WriteFile(path, text.Bytes(), 0o644))
}

// WriteJSON writes a value, indented.
func WriteJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
