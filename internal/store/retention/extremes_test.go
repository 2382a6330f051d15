package retention

import (
	"testing"
	"time"
)

func TestAHugeRetentionNeverEnds(t *testing.T) {
	var ledger Ledger
	ledger.Advance(time.Hour)
	ledger.Add(1, Forever-time.Minute)
	ledger.Add(2, Forever-time.Minute)
	ledger.Advance(time.Minute)
	if due := ledger.Due(); due != nil {
		t.Errorf("%v are due", due)
	}
	position := Position{Left: 1 << 20, Period: Forever - time.Minute}
	position.Pace.Observe(1000, time.Second, position.Period)
	if !position.InReach() {
		t.Error("a megabyte is out of reach")
	}
}

func TestAVersionThatIsTheNewestAgainStartsAfresh(t *testing.T) {
	var ledger Ledger
	ledger.Add(1, period)
	ledger.Add(2, period)
	ledger.Advance(time.Minute)
	ledger.Remove(2)
	ledger.Advance(2 * period)
	if due := ledger.Due(); due != nil {
		t.Errorf("%v are due, with no newer version", due)
	}
	ledger.Add(3, period)
	ledger.Advance(time.Minute)
	if due := ledger.Due(); due != nil {
		t.Errorf("%v are due a minute after they were superseded", due)
	}
	ledger.Advance(period)
	if due := ledger.Due(); len(due) != 1 {
		t.Errorf("%v are due after the retention", due)
	}
}
