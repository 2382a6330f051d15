package state

import (
	"testing"
	"time"
)

func TestAnAbsurdStampIsRefused(t *testing.T) {
	f := newFixture(t)
	command := f.change(admin, "first")
	command.Time = time.Unix(1_000_000, 0)
	command.Publish.Next.Stamp = command.Time.Add(2 * time.Hour).Unix()
	if f.do(command).Err == nil {
		t.Error("it was accepted")
	}
}

func TestTheLateWeekBeginsWhenTheOriginRuns(t *testing.T) {
	f := newFixture(t)
	f.Late = late{KeySeq: 1, Since: 1} // a slow mirror has dated the recovery
	started := time.Unix(1, 0).Add(2 * lateWindow)
	f.must(Command{Time: started})
	f.must(Command{Time: started.Add(lateWindow)})
	if !f.AwaitsLate(started.Add(time.Hour)) || f.AwaitsLate(started.Add(lateWindow)) {
		t.Errorf("it counts from %d", f.Late.Since)
	}
}
