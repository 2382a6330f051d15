package origin

import (
	"testing"
	"time"
)

func TestAReadingCountsForSixHours(t *testing.T) {
	for age, want := range map[time.Duration]uint64{5 * time.Hour: 7, 6 * time.Hour: 0} {
		reading := stageReading{through: 7, began: time.Now().Add(-age)}
		if got := reading.vouchesThrough(); got != want {
			t.Errorf("after %v it counts through revision %d, not %d", age, got, want)
		}
	}
}
