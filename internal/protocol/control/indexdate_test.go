package control

import (
	"testing"
	"time"
)

func TestEveryFormOfDateThatAptReadsIsRead(t *testing.T) {
	want := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	for _, date := range []string{
		"Mon, 04 Jan 2027 10:00:00 UTC", "Mon, 4 Jan 2027 10:00:00 +0000", "Mon, 04 Jan 2027 10:00:00 Z",
		"Monday, 04-Jan-27 10:00:00 GMT", "Mon Jan  4 10:00:00 2027",
	} {
		if got := ParseIndexDate([]byte("Suite: stable\nDate: " + date + "\n")); got == nil || got.Unix != want.Unix() {
			t.Errorf("%q is read as %v", date, got)
		}
	}
}
