package hook

import (
	"testing"
	"time"
)

func TestEveryFormOfDateThatAptReadsIsCompared(t *testing.T) {
	want := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	for _, date := range []string{"Sat, 09 Jan 2027 12:00:00 UTC", "Sat, 09 Jan 2027 12:00:00 Z", "Sat Jan  9 12:00:00 2027"} {
		if got := releaseDate([]byte("Suite: stable\nDate: " + date + "\n")); !got.Equal(want) {
			t.Errorf("%q is read as %v", date, got)
		}
	}
}
