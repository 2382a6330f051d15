package quota

import (
	"fmt"
	"math"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
)

const (
	// keptBack is the share of a limit that is left for open sessions and for syncing, once new readers are turned away.
	keptBack = 0.1
	// mostHalvings is how far a server's weight is lowered.
	mostHalvings = 10
	mostOthers   = 3
	day          = 24 * time.Hour
)

// A ledger is one month's traffic. It has no clock or disk.
type ledger struct {
	// Month is its start, in UTC.
	Month time.Time `json:"month"`
	// Used counts the bytes sent and fetched.
	Used uint64 `json:"used"`
	// Ahead is how many more have lately been sent than an even pace allows, as of At.
	Ahead float64   `json:"ahead"`
	At    time.Time `json:"at"`
	// Pressed is when the weight was last being lowered.
	Pressed time.Time `json:"pressed,omitzero"`
	// Others are the counts of the last months that the clock has left, in case it was wrong to.
	Others []monthCount `json:"others,omitempty"`
	// WentBack is the clock's last reading before it went to an earlier month, and Since counts the bytes from then on.
	WentBack time.Time `json:"went_back,omitzero"`
	Since    uint64    `json:"since,omitempty"`
}

type monthCount struct {
	Month time.Time `json:"month"`
	Used  uint64    `json:"used"`
}

// turnTo takes up another month's count. A clock that has gone back keeps the present one, if that is more.
func (l *ledger) turnTo(month, now time.Time) {
	left, others := monthCount{l.Month, l.Used}, l.Others
	stray := l.strayTraffic(now)
	if month.After(l.Month) {
		*l = ledger{At: now}
	} else if l.WentBack.IsZero() {
		l.WentBack, l.Since = l.At, 0
	}
	l.Month, l.Others = month, nil
	for _, other := range others {
		if other.Month.Equal(month) {
			l.Used = max(l.Used, other.Used)
		} else {
			l.Others = append(l.Others, other)
		}
	}
	l.Used += stray
	if left.Used > 0 {
		l.Others = append(l.Others[max(0, len(l.Others)+1-mostOthers):], left)
	}
}

// strayTraffic returns what was counted in an earlier month, if the clock has now jumped back to the month that
// it left, and past the moment. One that gets there in its own time was right to go back.
func (l *ledger) strayTraffic(now time.Time) uint64 {
	if now.Sub(l.At) > day && !now.Before(l.WentBack) && monthOf(now).Equal(monthOf(l.WentBack)) {
		return l.Since
	}
	return 0
}

func monthOf(t time.Time) time.Time { return time.Date(t.Year(), t.Month(), 1, 0, 0, 0, 0, time.UTC) }

// A Standing is what follows from the month's traffic. The zero value is that of a server with no limit.
type Standing struct {
	Limit, Used units.Bytes
	// Throttle is how many times to halve the server's share of the readers.
	Throttle uint8
	// Pressed says that it has been throttled within a day. It then feeds no mirrors, which no weight holds back.
	Pressed bool
	// Spent says that it takes no new readers, and Exhausted that it begins no downloads at all, until the month ends.
	Spent, Exhausted bool
}

// add counts more traffic. What is left of the limit is spread evenly over what is left of the month, and a
// day's worth may be sent early. The closer a server comes to that, the lower its weight, so it settles where its readers fit.
func (l *ledger) add(sent, fetched uint64, limit units.Bytes, now time.Time) Standing {
	now = now.UTC()
	month := monthOf(now)
	if !month.Equal(l.Month) {
		l.turnTo(month, now)
	}
	l.Used += sent + fetched
	if !l.WentBack.IsZero() {
		l.Since += sent + fetched
	}

	left := max((1-keptBack)*float64(limit)-float64(l.Used), 0)
	timeLeft := month.AddDate(0, 1, 0).Sub(now)
	pace := left / timeLeft.Seconds()
	early := pace * min(timeLeft, day).Seconds()
	l.Ahead = min(max(l.Ahead-pace*max(now.Sub(l.At), 0).Seconds(), 0)+float64(sent), early)
	l.At = now

	s := Standing{Limit: limit, Used: units.Bytes(l.Used), Throttle: mostHalvings, Spent: left == 0, Exhausted: l.Used >= uint64(limit)}
	if l.Ahead < early {
		s.Throttle = uint8(min(-math.Log2(1-l.Ahead/early), mostHalvings))
	}
	if s.Throttle > 0 {
		l.Pressed = now
	}
	s.Pressed = now.Sub(l.Pressed).Abs() < day
	return s
}

// Refusal says why the server begins no downloads, or returns nil.
func (s Standing) Refusal() error {
	if !s.Exhausted {
		return nil
	}
	return fail.As(fail.ErrUnavailable, "this server has used its monthly limit of %v: use another, or have its operator raise monthly_limit", s.Limit)
}

// Problem is a sentence for the operator, or empty if readers are still being sent.
func (s Standing) Problem() string {
	switch {
	case s.Exhausted:
		return fmt.Sprintf("the monthly limit of %v is used up, so no files are sent or fetched until the month ends", s.Limit)
	case s.Spent:
		return fmt.Sprintf("%v of the monthly limit of %v is used, so no new readers are sent here until the month ends", s.Used, s.Limit)
	}
	return ""
}
